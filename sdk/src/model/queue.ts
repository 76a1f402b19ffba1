// Predicts how long the destination's caps would hold a transfer back. It mirrors Queue in the Go package `transfer`, so that
// sending needs no API. Both are tested against transfer/testdata/queues.json.

/** Amounts are in the token's base units, and times in seconds. */
export type Queue = {
  inFlight: readonly number[]
  /** The least that the next transfer of each lane can be. */
  first?: readonly number[]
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
const maxLifetime = 26 * hour

const sum = (values: readonly number[]) => values.reduce((total, value) => total + value, 0)

/** The seconds until the caps have room for all that is in flight in a lane, and in the lanes that are served before it. */
export function capWait(queue: Queue, lane: number): number {
  const { inFlight, dailyCap, burstCap, refill, burstRoom, dailyRoom, hourly, now } = queue
  let needed = sum(inFlight.slice(0, lane + 1))
  const burstWait = ((needed - (burstRoom[lane] ?? 0)) / burstCap) * refill
  needed += takenByLarger(queue, lane)

  const limit = lane === 0 ? dailyCap : dailyCap - Math.floor(dailyCap / 10)
  const usual = Math.max(0, limit - sum(hourly))
  const room = dailyRoom?.[lane] ?? usual
  if (room > usual && (inFlight[lane] ?? 0) <= room && sum(hourly) + needed <= dailyCap) return Math.max(0, burstWait)
  needed += Math.max(0, usual - room)
  const windows = Math.floor(Math.max(0, needed - 1) / limit)
  let hours = 0
  while (hours < windowHours && sum(hourly.slice(0, windowHours - hours)) + needed - windows * limit > limit) hours++
  return Math.max(0, burstWait, (windows * windowHours + hours) * hour - (now % hour))
}

/** Whether a deposit would be refunded, and not minted, after such a wait. */
export function outlasts(wait: number, lifetime = defaultLifetime): boolean {
  return wait > 0 && wait + deliveryMargin > Math.min(lifetime, maxLifetime)
}

/** How much of the daily cap the transfers in higher lanes may spend first, since they may be final earlier. */
function takenByLarger({ inFlight, first = [], dailyCap, dailyRoom, hourly }: Queue, lane: number): number {
  const usual = Math.max(0, dailyCap - Math.floor(dailyCap / 10) - sum(hourly))
  let [taken, most] = [0, 0]
  for (const [larger, value] of inFlight.entries()) {
    const room = dailyRoom?.[larger] ?? usual
    if (larger <= lane || value === 0 || (first[larger] ?? 0) > room) continue
    taken += Math.min(value, room)
    most = Math.max(most, room)
  }
  return Math.min(taken, most)
}
