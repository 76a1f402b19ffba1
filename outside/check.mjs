// Checks Trestle's promises from outside. See README.md in this folder.
//   node outside/check.mjs              plays a run, and judges it
//   node outside/check.mjs RECORD.json  judges an earlier run again
import { mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { fileURLToPath } from 'node:url'
import { doctor } from './judge/doctor.mjs'
import { judge } from './judge/judge.mjs'
import { play } from './play/play.mjs'

const inRepository = (path) => fileURLToPath(new URL(`../${path}`, import.meta.url))
const started = Date.now()
const say = (line) => console.log(`${((Date.now() - started) / 1000).toFixed(0).padStart(4)}s  ${line}`)

async function playAndSave(out) {
  rmSync(out, { recursive: true, force: true })
  mkdirSync(out, { recursive: true })
  writeFileSync(`${out}/record.json`, JSON.stringify(await play(inRepository('bin'), `${out}/network`, say)))
  say(`the record is ${out}/record.json`)
  return `${out}/record.json`
}

for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130)) // Exiting stops the network.
const file = process.argv[2] ?? (await playAndSave(inRepository('.run/promises')))
const text = readFileSync(file, 'utf8')
const verdicts = await judge(JSON.parse(text))
for (const { promise, covered, breaches } of verdicts) {
  console.log(`${breaches.length ? 'BROKEN' : 'kept  '}  ${promise} (${covered})`)
  for (const breach of breaches.slice(0, 3)) console.log(`          ${breach.slice(0, 1000)}`)
  if (breaches.length > 3) console.log(`          and ${breaches.length - 3} more`)
}
const { told, missed } = await doctor(text, verdicts)
say(`the judge noticed ${told - missed.length} of ${told} lies put into the record${missed.map((lie) => `\n  MISSED  ${lie}`).join('')}`)
process.exit(missed.length || verdicts.some(({ breaches }) => breaches.length) ? 1 : 0)
