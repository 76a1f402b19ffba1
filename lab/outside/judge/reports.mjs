// What the gateway said of each of a company's orders, and what the tokens did for it, arranged for asking. It draws no verdicts.
import { ENDS } from '../play/gateway.mjs'
import { index } from './history.mjs'

export const isEnd = ({ status }) => ENDS.includes(status)
export const isEvent = ({ number }) => number !== undefined
const isAcknowledgement = ({ what }) => what === 'create' || what === 'batch'

class Reports {
  #places = new Map()

  constructor(h) {
    this.h = h
    this.orders = h.orders.filter(({ key }) => key)
    const [reports, refusals] = [h.reports, h.refusals].map((list) => index(list, ({ amount }) => amount))
    /** An order's reports and refusals, in the order of their arrival. */
    this.of = ({ amount }) => reports(amount)
    this.refusalsOf = ({ amount }) => refusals(amount)
  }

  acknowledgement = (order) => this.of(order).find(isAcknowledgement)

  /** Whether the database that was asked had acknowledged the order before. */
  knew = (order, { asked, at }) => this.of(order).some((report) => isAcknowledgement(report) && report.at < asked && this.era(report) === this.era({ at }))

  /** How many databases had been lost before an answer. */
  era = ({ at }) => this.h.losses.filter((loss) => loss.at < at).length

  /** The gateway's last word. A payment that was cancelled is not sent again after a loss, so it may not be listed. */
  last = (order) => this.of(order).findLast(({ what }) => what === 'list' || (what === 'cancel' && this.h.losses.length))

  /** Each time that the tokens say an order's money left its sender, on any branch. */
  moves = ({ amount }) => [...this.h.taken(amount), ...this.h.handedOver(amount)]

  terms({ terms }) {
    const [id, key, created, direction, speed, sender, recipient, amount, reference, metadata] = JSON.parse(this.h.texts[terms])
    return { id, key, created, direction, speed, sender, recipient, amount, reference, metadata }
  }

  /** A report's `source`, `destination` and `asOf`. */
  place({ place }) {
    if (!this.#places.has(place)) this.#places.set(place, place === undefined ? {} : JSON.parse(this.h.texts[place]))
    return this.#places.get(place)
  }

  inFull = (report) => ({ ...report, terms: this.terms(report), place: this.place(report) })
}

export function reportsIn(h) {
  h.arrangedReports ??= new Reports(h)
  return h.arrangedReports
}

export function tally(words) {
  const counts = new Map()
  for (const word of words) counts.set(word, (counts.get(word) ?? 0) + 1)
  return [...counts].map(([word, count]) => `${count} ${word}`).join(', ')
}
