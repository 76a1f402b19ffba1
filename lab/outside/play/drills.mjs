// Steps from the manuals, each with the outcome that its manual promises.
import { randomUUID } from 'node:crypto'
import { readFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { encodeFunctionData } from 'viem'
import { rpc, timed } from './ask.mjs'
import { abi } from './wire.mjs'

export const note = ({ record }, rule, promised, outcome, detail) => record.drills.push({ rule, promised, outcome, detail })

/** A command must exit with `code`, and say something that matches `words`. */
export async function expectExit(stage, rule, code, words, running) {
  const result = await running
  const said = `${result.stdout ?? ''}${result.stderr}`
  note(stage, rule, `exit ${code}`, `exit ${result.code}${words.test(said) ? '' : `, without ${words}`}`, said.slice(-400))
  return result
}

/** Whether a call would pass, on the newest block. */
export async function passes({ network }, ledger, from, to, functionName, args = [], value) {
  const call = { from, to, value, data: encodeFunctionData({ abi, functionName, args }) }
  const { error } = await timed(() => rpc(network.validators(ledger)[0], 'eth_call', call, 'latest'))
  return error ? !/revert/.test(error) && error : true
}

/** The flag by which endorsements last an hour. */
export const forAnHour = () => ['--valid-before', new Date(Date.now() + 3_600_000).toISOString().replace(/\.\d+/, '')]

/** Three operators run `trestle endorse`. It gives the files with their output. */
export function endorse({ network }, ...args) {
  return Promise.all(
    ['signer-1', 'signer-2', 'signer-3'].map(async (name) => {
      const { dir } = network.named(name)
      const { code, stdout, stderr } = await network.run(['endorse', ...args, '--sign', '--config', join(dir, 'config.toml')])
      if (code !== 0) throw new Error(`${name} did not endorse ${args.join(' ')}: ${stderr}`)
      const file = join(dir, `endorsement-${randomUUID()}.txt`)
      writeFileSync(file, stdout, { flag: 'wx' })
      return file
    }),
  )
}

/** The services' logs must hold neither the keystores' password, nor `secrets`. */
export function searchLogs(stage, secrets) {
  const { network } = stage
  const all = [readFileSync(network.password_file, 'utf8').trim(), ...secrets]
  const leaking = network.processes.filter(({ dir, rpc }) => !rpc && all.some((secret) => readFileSync(join(dir, 'log'), 'utf8').includes(secret)))
  note(stage, 'no secret is logged', '', leaking.map(({ name }) => name).join())
}
