// Checks Trestle's promises from outside. See README.md in this folder.
//   node lab/outside/check.mjs               plays every story, and judges each
//   node lab/outside/check.mjs STORY…        plays those
//   node lab/outside/check.mjs RECORD.jsonl  judges an earlier run again
import { fork } from 'node:child_process'
import { once } from 'node:events'
import { existsSync, mkdirSync, rmSync, writeFileSync } from 'node:fs'
import { loadavg } from 'node:os'
import { dirname, join } from 'node:path'
import { fileURLToPath } from 'node:url'
import { doctor } from './judge/doctor.mjs'
import { judge, STORIES } from './judge/judge.mjs'
import { usageBetween } from './play/cores.mjs'
import { play } from './play/play.mjs'
import { load, save } from './record.mjs'
import { schedule } from './schedule.mjs'

/** The record of `surge` does not fit Node's default heap. */
const HEAP_FLAGS = ['--max-old-space-size=24000', '--max-semi-space-size=64']

const inRepository = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url))
const RUNS = inRepository('.run/promises')
const started = Date.now()
const sayAs = (story) => (line) => console.log(`${((Date.now() - started) / 1000).toFixed(0).padStart(4)}s  ${story.padEnd(10)}  ${line}`)
const hasPassed = (summary) => Boolean(summary) && summary.kept === summary.checks && summary.noticed === summary.lies

/** Only the verdicts are kept of a story that passes. */
async function playAndJudge(story) {
  const [folder, network, file] = ['', 'network', 'record.jsonl'].map((name) => join(RUNS, story, name))
  const reach = (phase) => process.send({ phase })
  rmSync(folder, { recursive: true, force: true })
  mkdirSync(folder)
  save(file, await play(story, inRepository('bin'), network, sayAs(story), reach))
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
  const { told, missed } = await doctor(story, copy, verdicts)
  const lies = [`the judge noticed ${told - missed.length} of ${told} lies put into the record`, ...missed.map((lie) => `  MISSED  ${lie}`)]
  sayAs(story)(lies.join('\n'))
  writeFileSync(join(dirname(file), 'verdicts.txt'), `${[...lines, ...lies].join('\n')}\n`)
  const kept = verdicts.filter(({ breaches }) => !breaches.length).length
  const transfers = parseInt(verdicts[1].covered, 10) // The second check of each story counts them.
  return { transfers, cores, checks: verdicts.length, kept, lies: told, noticed: told - missed.length }
}

/** It lets go of the record, of which the lies need copies of their own. */
const judgeOnce = async (record) => ({ story: record.story, verdicts: await judge(record), cores: usageBetween(record.ticks[0], record.ticks.at(-1)) })

/** Each story has a process of its own, so that one's work does not make another's clock readings late. One that breaks off has no summary. */
async function checkApart(what, reach, cores) {
  // Otherwise each of a story's 35 Go programs would collect its garbage on all of the machine's cores.
  const child = fork(fileURLToPath(import.meta.url), [what], { execArgv: HEAP_FLAGS, env: { ...process.env, GOMAXPROCS: cores } })
  process.on('exit', () => child.kill())
  const outcome = { story: what, load: loadavg()[0] }
  const sampling = setInterval(() => Object.assign(outcome, { load: Math.max(outcome.load, loadavg()[0]) }), 5000)
  child.on('message', ({ phase, summary }) => (phase ? reach(phase) : Object.assign(outcome, { summary })))
  await once(child, 'close')
  clearInterval(sampling)
  sayAs(what)(hasPassed(outcome.summary) ? 'passed' : 'FAILED')
  return outcome
}

/** It ends with the table for "The last run" in journal/promises.md. */
async function checkAll(stories) {
  mkdirSync(RUNS, { recursive: true })
  const outcomes = await schedule(stories, RUNS, checkApart)
  const rows = outcomes.map(({ story, load, summary }) => {
    if (!summary) return `| \`${story}\` | It broke off | | | ${load.toFixed(0)} | |`
    const { transfers, checks, kept, lies, noticed, cores } = summary
    return `| \`${story}\` | ${transfers.toLocaleString('en')} | ${kept} of ${checks} | ${noticed} of ${lies} | ${load.toFixed(0)} | ${cores} |`
  })
  const total = (name) => outcomes.reduce((sum, { summary }) => sum + (summary?.[name] ?? 0), 0).toLocaleString('en')
  const header = [
    '| Story | Transfers | Checks kept | Planted lies noticed | Highest load average | Cores meanwhile |',
    '| --- | --- | --- | --- | --- | --- |',
  ]
  const sums = `| All | ${total('transfers')} | ${total('kept')} of ${total('checks')} | ${total('noticed')} of ${total('lies')} | | |`
  console.log(['', ...header, ...rows, sums].join('\n'))
  return outcomes
}

process.setMaxListeners(0) // Each story adds one.
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130)) // Exiting stops the network.
const args = [...new Set(process.argv.slice(2))]
const unknown = args.find((name) => !(name in STORIES))
if (process.send) {
  process.send({ summary: await (unknown ? judgeFile(unknown) : playAndJudge(args[0])) }, () => process.exit())
} else if (unknown && !(args.length === 1 && existsSync(unknown))) {
  console.error(`${unknown} is neither a record nor one of the stories: ${Object.keys(STORIES).join(', ')}`)
  process.exit(2)
} else {
  const outcomes = unknown ? [await checkApart(unknown)] : await checkAll(args.length ? args : Object.keys(STORIES))
  process.exit(outcomes.every(({ summary }) => hasPassed(summary)) ? 0 : 1)
}
