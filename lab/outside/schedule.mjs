// Shares the machine among stories. Some promises limit time, so a story starts only once it has cores of its own.
import { statfsSync } from 'node:fs'
import { availableParallelism } from 'node:os'

/** What a story needs in each of its phases: cores, and gigabytes of disk. */
const LIGHT = { playing: [2, 2], draining: [2, 2], judging: [1, 0] }
const NEEDS = {
  surge: { playing: [20, 6], draining: [4, 6], judging: [1, 2] },
  peak: { playing: [12, 6], draining: [4, 6], judging: [1, 0] },
  flood: { ...LIGHT, playing: [4, 3], draining: [4, 3] },
}

/** The order in which stories start. The longest go first, so that all end at about the same time. */
const ORDER = `surge tags exodus outages regrowth peak slips partitions move theft fees relapse rivals gateway debts flood upheaval amnesia
  payroll changes deceit blackout obstacles hog denials liars`.split(/\s+/)

/** Calls `run` for each story, with a function that it must tell of each new phase. A story that needs more than the machine has runs alone. */
export async function schedule(stories, folder, run) {
  const { bavail, bsize } = statfsSync(folder)
  const [room, phases, runs] = [[availableParallelism(), (bavail * bsize) / 1e9], new Map(), []]
  const needs = ([story, phase]) => (NEEDS[story] ?? LIGHT)[phase]
  const fits = (story) => room.every((most, i) => [...phases, [story, 'playing']].reduce((sum, each) => sum + needs(each)[i], 0) <= most)
  let wake
  for (const story of stories.toSorted((a, b) => ORDER.indexOf(a) - ORDER.indexOf(b))) {
    while (phases.size && !fits(story)) {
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
    runs.push(run(story, reach).finally(reach))
  }
  return Promise.all(runs)
}
