// docs/runbooks/gateway-recovery.md, for a gateway of one replica.
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { eventually } from './ask.mjs'
import { expectExit, note } from './drills.mjs'

/** Starts the dead replica as it is, and then follows the runbook, whose command is killed once. */
export async function recoverGateway(stage, company) {
  const { network, record } = stage
  const [{ gateway }, replica] = [company, network.named('gateway-1')]
  network.restart(replica)
  const asksForRecovery = async () => (await gateway.ask('account', 'account')).code === 'needs_recovery'
  note(stage, 'a gateway finds out that its database has lost data', true, await eventually('`needs_recovery`', asksForRecovery, 30).catch(String))
  await network.kill(replica)

  const run = (flags, timeout = 240_000) => network.run(['gateway', 'recover', '--config', join(replica.dir, 'config.toml'), ...flags], timeout)
  await run([], 5000)
  const { stdout, stderr } = await run([])
  const [listed, file] = [new Set(`${stdout}${stderr}`.match(/key-\d+/g)), join(replica.dir, 'keys.txt')]
  if (!listed.size) return
  const cancelled = record.orders.filter(({ key, isCancelled }) => isCancelled && listed.has(key))
  writeFileSync(file, cancelled.map(({ key }) => `${key}\r\n`).join(''))
  note(stage, 'a recovery lists the payments that were cancelled after the backup', true, cancelled.length > 0)
  await expectExit(stage, 'a recovery ends once they are reviewed', 0, /takes payments again/, run(['--cancel', file, '--pay-queued']))
}
