// What docs/webhooks.md promises of requests, from the API or from a gateway. The receivers skip an ID that they have handled, as it allows.
import { index } from './history.mjs'

const eventPosts = (h) => h.posts ?? h.signedPosts.filter(({ hook }) => hook === 'events')

/** The attempts of each request, in order. */
function requestsOf(h) {
  const attempts = index(eventPosts(h), ({ id }) => id)
  return [...new Set(eventPosts(h).map(({ id }) => id))].map(attempts)
}

export function idsNameBodies(h, broke) {
  const repeated = requestsOf(h).filter(({ length }) => length > 1)
  for (const [{ id, digest }, ...retries] of repeated) if (retries.some((retry) => retry.digest !== digest)) broke('two bodies had the ID', id)
  if (!repeated.length) broke('no request came again with its ID')
  return `${repeated.length} of ${requestsOf(h).length} requests came again`
}

const paymentsIn = ([{ events }]) => new Set(events.map(({ payment }) => payment)).size
const holds = ([{ events }], { number }) => events.some((event) => event.number === number)
const wasTaken = (attempts) => attempts.some(({ taken }) => taken)

/** A request that was set aside and failed again is also tried a payment at a time. The receiver then takes either it or all of those parts. */
function wasReplaced(requests, untaken) {
  const isPartOf = (whole, part) =>
    paymentsIn(whole) > 1 && paymentsIn(part) === 1 && whole[1]?.at <= part[0].at && part[0].events.every((event) => holds(whole, event))
  const taken = requests.filter(wasTaken)
  const parts = taken.filter((part) => isPartOf(untaken, part))
  return untaken[0].events.every((event) => parts.some((part) => holds(part, event))) || taken.some((whole) => isPartOf(whole, untaken))
}

/** A replica that starts or takes over has not heard the `Retry-After`. */
export function retriesKeepTheRules(h, broke) {
  const faults = h.faults.filter(({ targets }) => targets[0].startsWith('gateway'))
  const mayHaveChangedHands = (from, to) => faults.some(({ began, ready }) => began <= to && from <= ready)
  const requests = requestsOf(h)
  let [waits, replaced] = [0, 0]
  for (const attempts of requests) {
    if (!wasTaken(attempts) && attempts[0].at < h.company.closed) {
      if (wasReplaced(requests, attempts)) replaced++
      else broke('it was never retried with its ID', attempts[0])
    }
    for (const [i, { at, retryAfter }] of attempts.slice(0, -1).entries()) {
      if (!retryAfter || mayHaveChangedHands(at, attempts[i + 1].at)) continue
      if (attempts[i + 1].at < at + 1000 * retryAfter) broke('it came before `Retry-After`', attempts[i], attempts[i + 1])
      waits++
    }
  }
  if (!waits) broke('no `Retry-After` was tried')
  return `${waits} waits, ${replaced} requests replaced by their parts or their whole`
}
