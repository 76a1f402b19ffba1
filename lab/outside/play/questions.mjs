// One question to the command or to a replica, written down with its answer and the blocks that the answer names.
import { http, pick, timed } from './ask.mjs'
import { nodeFlags } from './network.mjs'
import { byLedger, DIRECTION, LEDGERS, plain } from './wire.mjs'

/** A command with a list of bad nodes is stopped after this long. */
const BRIEFLY_MS = 12_000
const PAGE = 10

/** Gives a replica's answer as `body`, also if that is "none". Any other problem is an `error`. */
export async function askReplica({ name, url }, path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value))
  const { result, error, ...times } = await timed(() => http(`${url}/v1/${path}?${parameters}`, { timeout: 30_000 }))
  const unknown = error?.startsWith('404 {')
  const body = unknown ? JSON.parse(error.slice(4)) : result
  return { body: result, noted: { by: name, minBlock: query.min_block, ...times, asOf: body?.as_of, unknown, error: unknown ? undefined : error } }
}

/** `config` is a client's file with other nodes. Those are called `through` if some are bad, and otherwise named in `nodes`. */
async function askCommand(network, args, { config, through, nodes } = {}, minBlock) {
  const flags = [...(config ? ['--config', config] : []), ...(minBlock ? ['--min-block', minBlock] : [])]
  const { result, ...times } = await timed(() => network.trestle([...args, ...flags], through && BRIEFLY_MS))
  const { json, ...outcome } = result
  return { json, noted: { by: 'command', through, nodes, minBlock, ...times, ...outcome, asOf: (json?.[0] ?? json)?.as_of } }
}

async function lookUpByCommand(network, { id, hash, minBlock }, file) {
  const { json, noted } = await askCommand(network, ['status', id ?? hash], file, minBlock)
  return Array.isArray(json) ? { transfers: plain(json), noted } : { noted: { ...noted, unknown: Boolean(noted.asOf) } }
}

/** Looks a transfer up by its `id` if it is given one, and otherwise by its `hash`. */
export async function askStatus(network, record, tx, file) {
  if (!tx) return
  const { transfers, noted } = await lookUpByCommand(network, tx, file)
  record.statuses.push({ ...noted, tx: tx.hash, id: tx.id, transfers })
}

export async function askApi(api, record, tx) {
  if (!tx) return
  const { body, noted } = await askReplica(api, tx.id ? `transfers/${tx.id}` : `transactions/${tx.hash}`, { min_block: tx.minBlock })
  record.statuses.push({ ...noted, tx: tx.hash, id: tx.id, transfers: plain(body && (body.transfers ?? [body.transfer])), next: body?.next })
}

export async function askList(api, record, filter, minBlock) {
  const { body, noted } = await askReplica(api, 'transfers', { ...filter, limit: PAGE, min_block: minBlock })
  record.searches.push({ ...noted, filter, transfers: plain(body?.transfers), next: body?.next })
}

export async function askReference(api, record, { ledger, owner, ref }) {
  const { body, noted } = await askReplica(api, 'references', { direction: DIRECTION[ledger], sender: owner, ref })
  record.references.push({ ...noted, ledger, owner, ref, state: body?.state, final: body?.final })
}

/** Asks a replica, or else the command, about the transaction that made a delivery. Only the `first` few transfers are kept whole. */
export async function askDelivery(network, record, api, tx) {
  const byApi = async (cursor) => {
    const { body, noted } = await askReplica(api, `transactions/${tx}`, { limit: 100, cursor })
    if (!body?.next) return { transfers: body?.transfers, noted }
    const rest = await byApi(body.next)
    return rest.transfers ? { transfers: [...body.transfers, ...rest.transfers], noted } : rest
  }
  const { transfers, noted } = await (api ? byApi() : lookUpByCommand(network, { hash: tx }))
  record.lookups.push({
    ...noted,
    tx,
    first: plain(transfers?.slice(0, PAGE)),
    found: transfers?.map(({ amount, stage, final, destination, refund }) => ({ amount, stage, final, destination, refund })),
  })
}

export async function askBalance(network, record, account, file, minBlock) {
  const { json, noted } = await askCommand(network, ['balance', account], file, minBlock)
  record.balances.push({ ...noted, account, json })
}

export async function quoteByCommand(network, record, file) {
  const { json, noted } = await askCommand(network, ['deposit', '5', '--quote'], file)
  record.quotes.push({ ...noted, ledger: 'ashgrove', json })
}

export async function askQuote(api, record, ledger = pick(LEDGERS)) {
  const { body, noted } = await askReplica(api, 'quote', { direction: DIRECTION[ledger], amount: '5' })
  record.quotes.push({ ...noted, ledger, json: body })
}

export async function askReserves(api, record) {
  const { body, noted } = await askReplica(api, 'reserves')
  if (body) record.reserves.push({ ...body.now, ...noted })
  else record.silences.push({ ...noted, about: 'reserves' })
}

export async function askHealth(api, record) {
  const { body, noted } = await askReplica(api, 'status')
  if (body) record.healths.push({ ...noted, health: body.health, behind: body.behind, deposits: body.deposits, payouts: body.payouts })
  else record.silences.push({ ...noted, about: 'health' })
}

export async function auditThrough(network, record, file) {
  const { json, noted } = await askCommand(network, ['audit'], file)
  record.audits.push({ ...noted, json })
}

/** Runs the audit with no file, through one node of each ledger. */
export async function askAudit(network, record, urls = byLedger((ledger) => pick(network.nodes(ledger)).rpc + network.nodePath)) {
  const flags = nodeFlags((ledger) => urls[ledger])
  const nodes = LEDGERS.map((ledger) => network.nodes(ledger).find(({ rpc }) => rpc + network.nodePath === urls[ledger])?.name)
  const { json, noted } = await askCommand(network, ['audit', '--deployment', network.deployment, ...flags], { nodes })
  record.audits.push({ ...noted, flags, json })
  return record.audits.at(-1)
}
