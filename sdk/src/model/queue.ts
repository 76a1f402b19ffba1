// Predicts how long the destination's caps would hold a transfer back. It mirrors Queue in the Go package `transfer`, so that
// sending needs no API. Both are tested against transfer/testdata/queues.json.

/** Amounts are in the token's base units, and times in seconds. */
export type Queue = {
  inFlight: readonly number[]
  /** The part of `inFlight` that is in blocks already, and so may be delivered apart from the rest. */
  sent?: readonly number[]
  limits: readonly number[]
  /** The least that the next transfer of each lane can be. */
  first?: readonly number[]
  /** Unless it is zero, the value of a lane's transfers before the first for which it has no daily room. */
  fitting?: readonly number[]
  /** The lanes of which it is not known how far they move. They count with all of their room. */
  unread?: readonly boolean[]
  /** Settles in a new transfer's favour what no ledger shows yet: larger transfers are delivered after it, and a hidden rest of a share lasts until then. */
  isLucky?: boolean
  dailyCap: number
  burstCap: number
  refill: number
  burstRoom: readonly number[]
  /** What the contracts give each lane now. It shows what `hourly` cannot: a lane's share, and room that is kept for another. */
  dailyRoom?: readonly number[]
  /** What was spent of the daily cap in this clock hour, and in each of the 24 before it. */
  hourly: readonly number[]
  /** The destination's block time. */
  now: number
}

const hour = 3600
const windowHours = 25
export const defaultLifetime = hour
/** The time allowed for relaying a transfer once the caps have room for it. */
const deliveryMargin = 120
/** The Vault shortens a longer lifetime to this. */
export const maxLifetime = 26 * hour

const sum = (values: readonly number[]) => values.reduce((total, value) => total + value, 0)

/** The seconds until the caps have room for all that is in flight in a lane, and in the lanes that are served before it. */
export function capWait(queue: Queue, lane: number): number {
  // A transfer that cannot fit, and all behind it, are ahead only once room has come back.
  const inFlight = queue.inFlight.map((value, other) => (other < lane ? moving(queue, other) : value))
  const [burst, daily] = waits({ ...queue, inFlight }, lane)
  return Math.max(0, ...(daily > 0 ? waits(queue, lane) : [burst]))
}

/** The queue as it is if no unread lane can move. The true wait is between its wait and that of the queue. */
export function atBest(queue: Queue): Queue {
  const firstOf = (lane: number) => (queue.unread?.[lane] ? roomOf(queue, lane) + 1 : (queue.first?.[lane] ?? 0))
  return { ...queue, first: queue.inFlight.map((_, lane) => firstOf(lane)) }
}

/** The daily room of a lane other than the first. */
function roomOf({ dailyCap, dailyRoom, hourly }: Queue, lane: number): number {
  return dailyRoom?.[lane] ?? Math.max(0, dailyCap - Math.floor(dailyCap / 10) - sum(hourly))
}

/** The part of what a lane carries that is not known to wait for daily room. */
function moving(queue: Queue, lane: number): number {
  if ((queue.first?.[lane] ?? 0) > roomOf(queue, lane)) return 0
  return queue.fitting?.[lane] || (queue.inFlight[lane] ?? 0)
}

function waits(queue: Queue, lane: number): [burst: number, daily: number] {
  const { inFlight, limits, dailyCap, burstCap, refill, burstRoom, dailyRoom, hourly, now } = queue
  let needed = sum(inFlight.slice(0, lane + 1))
  const burstWait = ((needed - (burstRoom[lane] ?? 0)) / burstCap) * refill
  if (!queue.isLucky) needed += takenByLarger(queue, lane)

  const limit = lane === 0 ? dailyCap : dailyCap - Math.floor(dailyCap / 10)
  const usual = Math.max(0, limit - sum(hourly))
  const room = dailyRoom?.[lane] ?? usual
  // A due lane's room is the rest of its share and one transfer. It goes with the delivery that completes the share.
  const sent = queue.sent?.[lane] ?? 0
  const mayLast = queue.isLucky && sum(hourly) + room >= dailyCap
  const staysDue = room > usual && (sent === 0 || sent + (limits[lane] ?? 0) < room || mayLast)
  if (staysDue && (inFlight[lane] ?? 0) <= room && sum(hourly) + needed <= dailyCap) return [burstWait, 0]
  needed += Math.max(0, usual - room)
  const windows = Math.floor(Math.max(0, needed - 1) / limit)
  let hours = 0
  while (hours < windowHours && sum(hourly.slice(0, windowHours - hours)) + needed - windows * limit > limit) hours++
  return [burstWait, (windows * windowHours + hours) * hour - (now % hour)]
}

/** Whether a deposit would be refunded, and not minted, after such a wait. */
export function outlasts(wait: number, lifetime = defaultLifetime): boolean {
  return wait > 0 && wait + deliveryMargin > Math.min(lifetime, maxLifetime)
}

/** How much of the daily cap the transfers in higher lanes may spend first, since they may be final earlier. */
function takenByLarger(queue: Queue, lane: number): number {
  let [taken, most] = [0, 0]
  for (const larger of queue.inFlight.keys()) {
    const [room, value] = [roomOf(queue, larger), moving(queue, larger)]
    if (larger <= lane || value === 0) continue
    taken += Math.min(value, room)
    most = Math.max(most, room)
  }
  return Math.min(taken, most)
}
