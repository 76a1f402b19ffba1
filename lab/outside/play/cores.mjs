// What became of the time of the cores that the stories share. No verdict depends on that, but it helps to trace a late answer.
import { readFileSync } from 'node:fs'

/** The numbers of the cores that this process may use. */
function ownCores() {
  const [, list] = readFileSync('/proc/self/status', 'utf8').match(/^Cpus_allowed_list:\s*(.*)/m)
  return list.split(',').flatMap((range) => {
    const [first, last = first] = range.split('-').map(Number)
    return Array.from({ length: last - first + 1 }, (_, i) => first + i)
  })
}

/** The ticks that this process's cores have had in `all`, those that were `idle`, and those that a virtual machine's host has `stolen`. */
export function readTicks() {
  const [cores, ticks] = [ownCores(), { all: 0, idle: 0, stolen: 0 }]
  for (const [, core, line] of readFileSync('/proc/stat', 'utf8').matchAll(/^cpu(\d+) (.*)/gm)) {
    if (!cores.includes(Number(core))) continue
    const [user, nice, system, idle, disk, irq, softIrq, stolen] = line.split(' ').map(Number)
    ticks.all += user + nice + system + idle + disk + irq + softIrq + stolen
    ticks.idle += idle + disk
    ticks.stolen += stolen
  }
  return { at: Date.now(), cores: cores.length, ...ticks }
}

/** How many cores were used and stolen between two readings. */
export function usageBetween(first, last) {
  if (!first || !last) return 'not measured'
  const [idle, stolen] = ['idle', 'stolen'].map((name) => (first.cores * (last[name] - first[name])) / (last.all - first.all))
  return `${(first.cores - idle - stolen).toFixed(1)} of ${first.cores} used, ${stolen.toFixed(1)} stolen`
}
