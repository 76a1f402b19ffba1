// Checks Trestle's promises from outside. See README.md in this folder.
//   node lab/outside/check.mjs              plays every story, and judges each
//   node lab/outside/check.mjs STORY…       plays those, side by side
//   node lab/outside/check.mjs RECORD.jsonl judges an earlier run again
import { fork } from 'node:child_process'
import { once } from 'node:events'
import { existsSync, mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { availableParallelism } from 'node:os'
import { dirname } from 'node:path'
import { fileURLToPath } from 'node:url'
import { doctor } from './judge/doctor.mjs'
import { judge, STORIES } from './judge/judge.mjs'
import { play } from './play/play.mjs'
import { load, save } from './record.mjs'

const inRepository = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url))
const started = Date.now()
const sayAs = (story) => (line) => console.log(`${((Date.now() - started) / 1000).toFixed(0).padStart(4)}s  ${story.padEnd(9)}  ${line}`)

async function playAndSave(story) {
  const out = inRepository(`.run/promises/${story}`)
  rmSync(out, { recursive: true, force: true })
  mkdirSync(out, { recursive: true })
  const reach = (phase) => process.send?.(phase)
  save(`${out}/record.jsonl`, await play(story, inRepository('bin'), `${out}/network`, sayAs(story), reach))
  return `${out}/record.jsonl`
}

async function judgeFile(file) {
  const copy = await load(file)
  const record = copy()
  const verdicts = await judge(record)
  const lines = verdicts.flatMap(({ promise, covered, breaches }) => [
    `${breaches.length ? 'BROKEN' : 'kept  '}  ${promise} (${covered})`,
    ...breaches.slice(0, 3).map((breach) => `          ${breach.slice(0, 1000)}`),
    ...(breaches.length > 3 ? [`          and ${breaches.length - 3} more`] : []),
  ])
  sayAs(record.story)([`the record is ${file}`, ...lines].join('\n'))
  const { told, missed } = await doctor(record.story, copy, verdicts)
  sayAs(record.story)(`the judge noticed ${told - missed.length} of ${told} lies put into the record${missed.map((lie) => `\n  MISSED  ${lie}`).join('')}`)
  const kept = verdicts.filter(({ breaches }) => !breaches.length).length
  const transfers = parseInt(verdicts[1].covered, 10) // The second check of each story counts them.
  const summary = { transfers, checks: verdicts.length, kept, lies: told, noticed: told - missed.length }
  writeFileSync(`${dirname(file)}/summary.json`, JSON.stringify(summary))
  return !missed.length && verdicts.every(({ breaches }) => !breaches.length)
}

/** Each story has a process of its own, so that one's work does not make another's clock readings late. */
async function playApart(story) {
  const child = fork(fileURLToPath(import.meta.url), [story])
  process.on('exit', () => child.kill())
  const [code] = await once(child, 'exit')
  sayAs(story)(code === 0 ? 'passed' : 'FAILED')
  return code === 0
}

const allPass = async (runs) => (await Promise.all(runs)).every(Boolean)

/** The shortest stories start last, so that they are the ones to wait for cores. */
const LAST = ['move', 'upheaval', 'obstacles', 'liars', 'hog', 'peak']

/** A story starts once it can have two cores. Peak wants twice the eight that it needs. */
async function playAll() {
  const [runs, running] = [[], new Set()]
  for (const story of [...Object.keys(STORIES).filter((story) => !LAST.includes(story)), ...LAST]) {
    while (running.size && 2 * running.size + (story === 'peak' ? 16 : 2) > availableParallelism()) await Promise.race(running)
    const run = playApart(story).finally(() => running.delete(run))
    runs.push(run)
    running.add(run)
  }
  const passed = await allPass(runs)
  console.log(tabulate())
  return passed
}

/** The table for "The last runs" in journal/promises.md. */
function tabulate() {
  const rows = Object.keys(STORIES).map((story) => {
    const file = inRepository(`.run/promises/${story}/summary.json`)
    if (!existsSync(file)) return `| \`${story}\` | It broke off | | |`
    const { transfers, checks, kept, lies, noticed } = JSON.parse(readFileSync(file, 'utf8'))
    return `| \`${story}\` | ${transfers.toLocaleString('en')} | ${kept} of ${checks} | ${noticed} of ${lies} |`
  })
  return ['', '| Story | Transfers | Checks kept | Planted lies noticed |', '| --- | --- | --- | --- |', ...rows].join('\n')
}

process.setMaxListeners(0) // Each story adds one.
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130)) // Exiting stops the network.
const [, , what, ...more] = process.argv
const passed = !what
  ? await playAll()
  : more.length
    ? await allPass([what, ...more].map(playApart))
    : await judgeFile(what in STORIES ? await playAndSave(what) : what)
process.exit(passed ? 0 : 1)
