// Shares the machine among stories. Some promises limit time, so a story starts only once there are cores to spare for it.
import { statfsSync } from 'node:fs'
import { availableParallelism } from 'node:os'
import { setTimeout as sleep } from 'node:timers/promises'

/** What a story uses in each of its phases: cores, and gigabytes of disk. journal/outside-cores.md has the measurements. */
const LIGHT = { playing: [2.5, 2], draining: [2, 2], closing: [1, 2], judging: [0.5, 0] }
const HEAVY = { playing: [3.5, 3], draining: [2, 3], closing: [1, 3], judging: [0.5, 0] }
const SURGE = { playing: [10, 6], draining: [2.5, 6], closing: [2, 6], judging: [0.5, 2] }

/** What each story uses, and the minutes that it takes with its judging. */
const STORIES = {
  surge: [SURGE, 18],
  tags: [LIGHT, 15],
  exodus: [LIGHT, 15],
  peak: [HEAVY, 13],
  regrowth: [LIGHT, 11],
  slips: [LIGHT, 11],
  debts: [LIGHT, 11],
  move: [LIGHT, 11],
  gateway: [HEAVY, 10],
  fees: [HEAVY, 10],
  outages: [HEAVY, 10],
  relapse: [LIGHT, 10],
  theft: [LIGHT, 10],
  partitions: [HEAVY, 9],
  changes: [HEAVY, 9],
  upheaval: [LIGHT, 9],
  flood: [HEAVY, 8],
  rivals: [LIGHT, 8],
  amnesia: [LIGHT, 8],
  deceit: [LIGHT, 7],
  laggards: [HEAVY, 6],
  routes: [HEAVY, 5],
  accounts: [HEAVY, 4],
  fills: [LIGHT, 4],
  payroll: [HEAVY, 6],
  blackout: [LIGHT, 6],
  obstacles: [LIGHT, 6],
  denials: [LIGHT, 5],
  hog: [LIGHT, 5],
  repeats: [LIGHT, 5],
  liars: [LIGHT, 4],
}
const planOf = (story) => STORIES[story] ?? [LIGHT, 6]

/** A story that takes longer than this has hung. */
export const limitMs = (story) => 60_000 * (5 + 1.5 * planOf(story)[1])

/** All ledgers make their blocks at the same moments, and an answer must not wait behind those. A virtual machine on a crowded host needs more. */
const HEADROOM = Number(process.env.HEADROOM ?? 1.5)
if (!(HEADROOM >= 1)) throw new Error('HEADROOM must be a number, and at least 1')

/** A story begins with its costliest seconds, in which 35 programs start and 3,000 deposits are delivered and looked up. */
const APART_MS = 12_000

/**
 * Calls `run` for each story, with a function that it must tell of each new phase, and its cores. The longest start first, so that all end at
 * about the same time. A story that needs more than the machine has runs alone.
 */
export async function schedule(stories, folder, run) {
  const { bavail, bsize } = statfsSync(folder)
  const [room, phases, runs] = [[availableParallelism() / HEADROOM, (bavail * bsize) / 1e9], new Map(), []]
  const uses = ([story, phase]) => planOf(story)[0][phase]
  const fits = (story) => !phases.size || room.every((most, i) => [...phases, [story, 'playing']].reduce((sum, each) => sum + uses(each)[i], 0) <= most)
  let wake
  for (const story of stories.toSorted((a, b) => planOf(b)[1] - planOf(a)[1])) {
    if (phases.size) await sleep(APART_MS)
    while (!fits(story)) {
      await new Promise((resolve) => {
        wake = resolve
      })
    }
    const reach = (phase) => {
      if (phase) phases.set(story, phase)
      else phases.delete(story)
      wake?.()
    }
    reach('playing')
    const cores = Math.min(availableParallelism(), 2 * uses([story, 'playing'])[0])
    runs.push(run(story, reach, cores).finally(reach))
  }
  return Promise.all(runs)
}
