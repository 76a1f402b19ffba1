// A synchronous standby of the gateway's PostgreSQL, made and promoted as docs/runbooks/gateway-database.md says.
import { execFile } from 'node:child_process'
import { appendFileSync, chownSync, mkdtempSync, openSync, readFileSync, rmSync, statSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { promisify } from 'node:util'
import { eventually } from './ask.mjs'
import { freePort } from './links.mjs'

const run = async (...args) => (await promisify(execFile)(...args)).stdout.trim()

/** Gives an edit that names both servers in a replica's file, and a function that destroys the primary and promotes the standby. */
export async function startStandby({ network, record, say }) {
  const [primary, programs] = [network.named('gateway-db'), await run('pg_config', ['--bindir'])]
  const [, url] = readFileSync(join(network.named('gateway-1').dir, 'config.toml'), 'utf8').match(/^database = '(.*)'/m)
  const [{ host }, port] = [new URL(url), await freePort()]
  const query = (server, sql) => run(join(programs, 'psql'), ['--no-psqlrc', '-Atc', sql, url.replace(host, server)])
  appendFileSync(join(primary.dir, 'data/cluster/pg_hba.conf'), 'host replication all 127.0.0.1/32 scram-sha-256\n')
  await query(host, 'SELECT pg_reload_conf()')

  // PostgreSQL does not run as root, and the account that the lab gives it may not reach the repository.
  const [{ uid, gid }, data] = [statSync(join(primary.dir, 'data')), mkdtempSync(join(tmpdir(), 'trestle-standby-'))]
  chownSync(data, uid, gid)
  process.on('exit', () => rmSync(data, { recursive: true, force: true, maxRetries: 10 }))
  const asOwner = { uid, gid, cwd: data, env: {} }
  const flags = ['--write-recovery-conf', '--create-slot', '--slot=standby', '--checkpoint=fast']
  await run(join(programs, 'pg_basebackup'), ['--dbname', `${url}&application_name=standby`, '--pgdata', data, ...flags], asOwner)
  const log = openSync(join(primary.dir, 'standby.log'), 'a')
  const connections = await query(host, 'SHOW max_connections') // A standby with fewer does not start.
  network.spawn(join(programs, 'postgres'), ['-D', data, '-h', '127.0.0.1', '-p', port, '-k', '', '-N', connections], {
    ...asOwner,
    stdio: ['ignore', log, log],
  })
  await query(host, "ALTER SYSTEM SET synchronous_standby_names = 'standby'")
  await query(host, 'SELECT pg_reload_conf()')
  await eventually('a synchronous standby', async () => (await query(host, 'SELECT sync_state FROM pg_stat_replication')) === 'sync')

  return {
    nameBoth: (toml) => toml.replace(host, `${host},127.0.0.1:${port}`),
    async promote() {
      const fault = { verb: 'destroy', targets: [primary.name], began: Date.now() }
      await network.kill(primary)
      record.faults.push(Object.assign(fault, { down: Date.now() }))
      say(`destroy ${primary.name}`)
      await query(`127.0.0.1:${port}`, 'SELECT pg_promote()')
      Object.assign(fault, { undone: Date.now(), ready: Date.now() })
    },
  }
}
