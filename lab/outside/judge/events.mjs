// The gateway's events, as its list and its webhook gave them. `gateway.reportsAreTrue` holds each against the ledgers.
import { isSetAside } from '../play/gateway.mjs'
import { isEvent, reportsIn, tally } from './reports.mjs'

const SILENT = ['queued', 'sending']
const content = ({ amount, status, reason, transfer, terms, place }) => `${amount} ${status} ${reason} ${transfer} ${terms} ${place}`

/** A reader that asks either replica for what follows its last number must get all that a later reading from the start has. */
export function feedMissesNothing(h, broke) {
  const told = reportsIn(h)
  const [followed, archive, posted] = ['feed', 'archive', 'webhook'].map((way) => h.reports.filter(({ what }) => what === way))
  for (const events of [followed, archive]) {
    for (const [i, event] of events.entries()) if (event.number <= events[i - 1]?.number) broke('its number does not rise', event)
  }
  const [heard, kept, taken] = [followed, archive, posted].map((events) => new Map(events.map((event) => [event.number, content(event)])))
  for (const event of archive) {
    if (heard.get(event.number) !== content(event)) broke('the reader missed it, or had it otherwise', event, heard.get(event.number))
    if (event.amount && taken.get(event.number) !== content(event)) broke('the webhook missed it, or had it otherwise', event, taken.get(event.number))
  }
  for (const event of [...followed, ...posted]) {
    if (event.amount && told.era(event) === h.losses.length && !kept.has(event.number)) broke('it is no longer listed', event)
  }
  if (!archive.length) broke('there was no event')
  return `${followed.length} events`
}

export function webhookTellsEveryChange(h, broke) {
  const told = reportsIn(h)
  for (const post of h.signedPosts) {
    if (post.signature !== post.expected || !(Math.abs(post.at - post.stamp) < 300_000)) broke('its signature is wrong or old', post)
    if (post.hook === 'events' && post.bytes > h.company.maxBodyBytes) broke('it is over `max_body_bytes`', post)
  }
  for (const order of told.orders) {
    const reports = told.of(order).filter((report) => told.era(report) === h.losses.length)
    const events = [...new Map(reports.filter(({ what }) => what === 'webhook').map((event) => [event.number, event])).values()]
    if (events.some(({ number }, i) => number < events[i - 1]?.number)) broke('its events came out of order', events)
    const untold = reports.find((report) => !isEvent(report) && !SILENT.includes(report.status) && !events.some(({ status }) => status === report.status))
    const listed = reports.find(({ what }) => what === 'list')
    if (untold) broke(`no event said that it was ${untold.status}`, order)
    else if (listed && !isSetAside(listed) && events.at(-1)?.status !== listed.status) broke('its last event is not its end', order)
  }
  if (h.signedPosts.every(({ taken }) => taken)) broke('no post was refused')
  return tally(h.signedPosts.map(({ hook, taken }) => `posts of ${hook} ${taken ? 'taken' : 'refused'}`))
}
