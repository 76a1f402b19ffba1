import type { Direction } from './deployment.ts'

/** The parts of a transfer's ID. Without a route, it is the first route's. */
export type Id = { route?: string; direction: Direction; lane: number; number: number }

export function parseId(text: string): Id | undefined {
  const [, route, direction, lane, number] =
    /^(?:([a-z][a-z0-9-]{0,31})\/)?(deposits|payouts)\/([0-2])\/([1-9]\d{0,14})$/.exec(text) ?? []
  return direction ? { route, direction: direction as Direction, lane: Number(lane), number: Number(number) } : undefined
}
