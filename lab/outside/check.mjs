// Checks Trestle's promises from outside. See README.md in this folder.
//   node lab/outside/check.mjs               plays every story, and judges each
//   node lab/outside/check.mjs STORY…        plays those
//   node lab/outside/check.mjs RECORD.jsonl  judges an earlier run again
import { fork } from 'node:child_process'
import { once } from 'node:events'
import { appendFileSync, existsSync, mkdirSync, renameSync, rmSync, writeFileSync } from 'node:fs'
import { loadavg } from 'node:os'
import { dirname, join } from 'node:path'
import { fileURLToPath } from 'node:url'
import { doctor } from './judge/doctor.mjs'
import { judge, STORIES } from './judge/judge.mjs'
import { usageBetween } from './play/cores.mjs'
import { play } from './play/play.mjs'
import { load, save } from './record.mjs'
import { limitMs, schedule } from './schedule.mjs'

/** The record of `surge` does not fit Node's default heap. */
const HEAP_FLAGS = ['--max-old-space-size=24000', '--max-semi-space-size=64']

const inRepository = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url))
const RUNS = inRepository('.run/promises')
const started = Date.now()
/** `MINUTES=40` stops whatever has not ended by then, which counts as failed. */
const DEADLINE = started + 60_000 * (process.env.MINUTES ?? Infinity)
/** A story that is stopped has this long to save its record. */
const STOPPING_MS = 30_000
const sayAs = (story) => (line) => console.log(`${((Date.now() - started) / 1000).toFixed(0).padStart(4)}s  ${story.padEnd(10)}  ${line}`)
const hasPassed = (summary) => Boolean(summary) && summary.kept === summary.checks && summary.noticed === summary.lies

/** Only the verdicts are kept of a story that passes. The record of an earlier run that failed is set aside. */
async function playAndJudge(story) {
  const [folder, network, file] = ['', 'network', 'record.jsonl'].map((name) => join(RUNS, story, name))
  const reach = (phase) => process.send({ phase })
  if (existsSync(file) || existsSync(network)) renameSync(folder, `${folder}-before-${started}`)
  rmSync(folder, { recursive: true, force: true })
  mkdirSync(folder)
  const record = { story, troubles: [] }
  // What goes wrong beside the story's own steps fails the story too, but leaves the rest of it to be played and judged.
  process.on('uncaughtException', (error) => record.troubles.push(error.stack))
  // A story that breaks off or is stopped leaves what it has recorded.
  const keep = () => save(file, record)
  process.on('exit', keep)
  await play(record, inRepository('bin'), network, sayAs(story), reach)
  process.off('exit', keep)
  keep()
  reach('judging')
  const summary = await judgeFile(file)
  if (hasPassed(summary)) for (const path of [network, file]) rmSync(path, { recursive: true })
  return summary
}

async function judgeFile(file) {
  const copy = await load(file)
  const { story, verdicts, cores } = await judgeOnce(copy())
  const lines = verdicts.flatMap(({ promise, covered, breaches }) => [
    `${breaches.length ? 'BROKEN' : 'kept  '}  ${promise} (${covered})`,
    ...breaches.slice(0, 3).map((breach) => `          ${breach.slice(0, 1000)}`),
    ...(breaches.length > 3 ? [`          and ${breaches.length - 3} more`] : []),
  ])
  sayAs(story)([`the record is ${file}`, ...lines].join('\n'))
  const verdictsFile = join(dirname(file), 'verdicts.txt')
  writeFileSync(verdictsFile, `${lines.join('\n')}\n`)
  const { told, missed } = await doctor(story, copy, verdicts)
  const lies = [`the judge noticed ${told - missed.length} of ${told} lies put into the record`, ...missed.map((lie) => `  MISSED  ${lie}`)]
  sayAs(story)(lies.join('\n'))
  appendFileSync(verdictsFile, `${lies.join('\n')}\n`)
  const kept = verdicts.filter(({ breaches }) => !breaches.length).length
  const transfers = parseInt(verdicts[1].covered, 10) // The second check of each story counts them.
  return { transfers, cores, checks: verdicts.length, kept, lies: told, noticed: told - missed.length }
}

/** It lets go of the record, of which the lies need copies of their own. */
const judgeOnce = async (record) => ({ story: record.story, verdicts: await judge(record), cores: usageBetween(record.ticks[0], record.ticks.at(-1)) })

/**
 * Each story has a process of its own, so that one's work does not make another's clock readings late, and a process group, so that nothing
 * that it starts outlives it. One that breaks off, or is stopped after so many ms, has a `failure` and no summary.
 */
async function checkApart(what, reach, cores, ms) {
  // Otherwise each of a story's 35 Go programs would collect its garbage on all of the machine's cores.
  const env = { ...process.env, GOMAXPROCS: cores }
  const child = fork(fileURLToPath(import.meta.url), [what], { execArgv: HEAP_FLAGS, env, detached: true })
  const [outcome, began] = [{ story: what, load: loadavg()[0] }, Date.now()]
  const stop = () => {
    outcome.failure ??= 'It ran out of time'
    child.kill()
    setTimeout(() => child.kill('SIGKILL'), STOPPING_MS)
  }
  const timers = [setInterval(() => Object.assign(outcome, { load: Math.max(outcome.load, loadavg()[0]) }), 5000), ms && setTimeout(stop, ms)]
  child.on('message', ({ phase, ...result }) => (phase ? reach(phase) : Object.assign(outcome, result)))
  const [code, signal] = await once(child, 'close')
  for (const timer of timers) clearTimeout(timer)
  try {
    process.kill(-child.pid, 'SIGKILL')
  } catch {} // It has left nothing.
  if (!outcome.summary) outcome.failure ??= `It ended with ${signal ?? code}`
  sayAs(what)(hasPassed(outcome.summary) ? 'passed' : `FAILED ${outcome.failure ?? ''}`)
  return { ...outcome, minutes: (Date.now() - began) / 60_000 }
}

const HEADER = [
  '| Story | Transfers | Checks kept | Planted lies noticed | Minutes | Highest load average | Cores meanwhile |',
  '| --- | --- | --- | --- | --- | --- | --- |',
]

function rowOf({ story, minutes = 0, load = 0, summary, failure }) {
  const { transfers, checks, kept, lies, noticed, cores = '' } = summary ?? {}
  const counts = summary ? [transfers.toLocaleString('en'), `${kept} of ${checks}`, `${noticed} of ${lies}`] : [failure.split('\n')[0].slice(0, 200), '', '']
  return `| ${[`\`${story}\``, ...counts, minutes.toFixed(1), load.toFixed(0), cores].join(' | ')} |`
}

/** It ends with the table for "The last run" in journal/promises.md. Each row is also saved as its story ends. */
async function checkAll(stories) {
  const table = join(RUNS, 'table.md')
  mkdirSync(RUNS, { recursive: true })
  appendFileSync(table, ['', new Date(started).toISOString(), '', ...HEADER, ''].join('\n'))
  const outcomes = await schedule(stories, RUNS, async (story, reach, cores) => {
    const ms = Math.min(limitMs(story), DEADLINE - STOPPING_MS - Date.now())
    const outcome = ms > 0 ? await checkApart(story, reach, cores, ms) : { story, failure: 'No time was left for it' }
    appendFileSync(table, `${rowOf(outcome)}\n`)
    return outcome
  })
  const total = (name) => outcomes.reduce((sum, { summary }) => sum + (summary?.[name] ?? 0), 0).toLocaleString('en')
  const minutes = ((Date.now() - started) / 60_000).toFixed(1)
  const sums = `| All | ${total('transfers')} | ${total('kept')} of ${total('checks')} | ${total('noticed')} of ${total('lies')} | ${minutes} | | |`
  appendFileSync(table, `${sums}\n`)
  console.log(['', ...HEADER, ...outcomes.map(rowOf), sums].join('\n'))
  return outcomes
}

// Exiting stops the network. A story does so once the check as a whole has ended, in whatever way.
for (const event of ['SIGINT', 'SIGTERM', 'disconnect']) process.on(event, () => process.exit(130))
const args = [...new Set(process.argv.slice(2))]
const unknown = args.find((name) => !(name in STORIES))
if (process.send) {
  const result = await (unknown ? judgeFile(unknown) : playAndJudge(args[0])).then(
    (summary) => ({ summary }),
    (error) => ({ failure: `It broke off: ${error.stack}` }),
  )
  process.send(result, () => process.exit())
} else if (unknown && !(args.length === 1 && existsSync(unknown))) {
  console.error(`${unknown} is neither a record nor one of the stories: ${Object.keys(STORIES).join(', ')}`)
  process.exit(2)
} else {
  const outcomes = unknown ? [await checkApart(unknown)] : await checkAll(args.length ? args : Object.keys(STORIES))
  process.exit(outcomes.every(({ summary }) => hasPassed(summary)) ? 0 : 1)
}
