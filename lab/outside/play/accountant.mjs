// Asks for statements, filtered lists and exports (docs/statements.md).
import { eventually, exchange, pick } from './ask.mjs'
import { parseCsv } from './csv.mjs'
import { askReplica } from './questions.mjs'
import { between } from './users.mjs'
import { plain } from './wire.mjs'

/** Blocks do not show whether a transfer has its signatures, so those two stages are asked for together. */
const STAGES = ['confirming', 'signing,ready', 'minted', 'released,refunded', 'refunding', 'owed']
const MOST_PAGES = 5

const timeOf = (ms) => new Date(ms).toISOString().replace(/\.\d+/, '')

/** A period of up to a minute, which may have yet to end. */
function somePeriod() {
  const from = Date.now() - between(10_000, pick([30_000, 200_000]))
  return { from: timeOf(from), to: timeOf(from + between(2000, 60_000)) }
}

const someAccount = ({ orders, refused }) => pick([pick(orders).sender, pick(orders).sender, pick(orders).recipient, pick(refused.ashgrove)])

export async function askStatement(api, record, query = { address: someAccount(record), ...somePeriod() }) {
  const { body, noted } = await askReplica(api, 'statement', query)
  record.statements.push({ ...noted, query, json: body })
}

export async function askSelection(api, record) {
  const some = pick([{ stage: pick(STAGES) }, { direction: pick(['deposits', 'payouts']) }, { late: true }, {}])
  const filter = { [pick(['address', 'sender', 'recipient'])]: someAccount(record), ...somePeriod(), ...some }
  const selection = { by: api.name, filter, pages: [] }
  for (let cursor; !selection.isWhole && selection.pages.length < MOST_PAGES; ) {
    const { body, noted } = await askReplica(api, 'transfers', { ...filter, limit: 20, cursor })
    if (!body) break
    selection.pages.push({ ...noted, transfers: plain(body.transfers) })
    ;[cursor, selection.isWhole] = [body.next, !body.next]
  }
  if (selection.pages.length) record.selections.push(selection)
}

/** Once every transfer has ended, each replica exports them all, and makes the whole run's statement for a sender and a creditor. */
export async function closeBooks({ network, record }) {
  for (const api of network.matching(/^api-/)) {
    const download = async () => {
      const { status, reply } = await exchange(`${api.url}/v1/transfers.csv`, undefined, {}, 60_000)
      return status === 200 && reply
    }
    record.exports.push({ by: api.name, rows: parseCsv(await eventually('an export', download, 30)) })
    const period = { from: timeOf(Date.now() - 3_600_000), to: timeOf(Date.now() + 3_600_000) }
    for (const address of [record.orders[0].sender, record.unblocked]) await askStatement(api, record, { address, ...period })
  }
}

/** Has a gateway account for the time since `began`, as a whole and in three parts, each with its lines. */
export async function askGatewayStatements({ gateway, network, record }, began) {
  const cuts = [0, 0.3, 0.55, 1].map((share) => timeOf(began + share * (Date.now() - began)))
  record.gatewayStatements = []
  for (const [from, to] of [[cuts[0], cuts[3]], ...[0, 1, 2].map((i) => cuts.slice(i, i + 2))]) {
    const query = new URLSearchParams({ from, to })
    const ask = () =>
      gateway.insist('statement', `statement?${query}`).then(({ json, error }) => (error ? Promise.reject(new Error(error)) : json.final && json))
    const json = await eventually('a final statement', ask, 60 + 40 * network.blockSeconds.ashgrove)
    const url = `${pick(gateway.replicas).url}/v1/statement/lines.csv?${query}`
    const { reply } = await exchange(url, undefined, { authorization: `Bearer ${network.api_key}` }, 60_000)
    record.gatewayStatements.push({ from, to, json, lines: parseCsv(reply) })
  }
}
