// Shares the machine among stories. Some promises limit time, so a story starts only once there are cores to spare for it.
import { statfsSync } from 'node:fs'
import { availableParallelism } from 'node:os'

/** What a story uses in each of its phases: cores, and gigabytes of disk. journal/outside-cores.md has the measurements. */
const LIGHT = { playing: [2.5, 2], draining: [2.5, 2], judging: [0.5, 0] }
const HEAVY = { playing: [4, 3], draining: [2.5, 3], judging: [0.5, 0] }
const USES = {
  surge: { playing: [10, 6], draining: [2.5, 6], judging: [0.5, 2] },
  peak: { playing: [6, 6], draining: [2.5, 6], judging: [0.5, 0] },
  ...Object.fromEntries('outages partitions gateway payroll fees flood changes laggards'.split(' ').map((story) => [story, HEAVY])),
}

/** All ledgers make their blocks at the same moments, and an answer must not wait behind those. A virtual machine on a crowded host needs more. */
const HEADROOM = Number(process.env.HEADROOM ?? 2)
if (!(HEADROOM >= 1)) throw new Error('HEADROOM must be a number, and at least 1')

/** The order in which stories start, as far as they fit. The longest go first, so that all end at about the same time. */
const ORDER = `surge peak outages gateway partitions tags exodus regrowth fees flood changes payroll slips move theft relapse rivals debts upheaval
  repeats laggards amnesia deceit blackout obstacles hog denials liars`.split(/\s+/)

/** Calls `run` for each story, with a function that it must tell of each new phase, and its cores. A story that needs more than the machine has runs alone. */
export async function schedule(stories, folder, run) {
  const { bavail, bsize } = statfsSync(folder)
  const [room, phases, runs] = [[availableParallelism() / HEADROOM, (bavail * bsize) / 1e9], new Map(), []]
  const uses = ([story, phase]) => (USES[story] ?? LIGHT)[phase]
  const fits = (story) => !phases.size || room.every((most, i) => [...phases, [story, 'playing']].reduce((sum, each) => sum + uses(each)[i], 0) <= most)
  let wake
  for (const waiting = stories.toSorted((a, b) => ORDER.indexOf(a) - ORDER.indexOf(b)); waiting.length; ) {
    while (!waiting.some(fits)) {
      await new Promise((resolve) => {
        wake = resolve
      })
    }
    const [story] = waiting.splice(waiting.findIndex(fits), 1)
    const reach = (phase) => {
      if (phase) phases.set(story, phase)
      else phases.delete(story)
      wake?.()
    }
    reach('playing')
    const cores = Math.min(availableParallelism(), Math.ceil(HEADROOM * uses([story, 'playing'])[0]))
    runs.push(run(story, reach, cores).finally(reach))
  }
  return Promise.all(runs)
}
