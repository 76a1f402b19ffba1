// One transport over several nodes, of which a minority may lie, lag or be down. Its rules follow Quorum in the Go package `ethrpc`.
import { BaseError, type EIP1193RequestFn, type Hex, type Transport, toHex } from 'viem'
import { isPrompt } from './deadline.ts'
import { revertData } from './torn.ts'

type Call = { method: string; params?: unknown[] }
type Ask = (call: Call) => Promise<unknown>
/** Votes with the same `key` agree. An `error` is a revert, which is an answer, or else the node `hasFailed`. */
type Vote = { key: string; value?: unknown; error?: unknown; hasFailed?: boolean }

/** The milliseconds for which the other nodes are awaited, once most have given answers that differ, or have refused. */
const grace = 1000
/** Honest nodes differ while a block spreads, so a question is put this often, with these milliseconds between. */
const [rounds, pause] = [4, 250]

const blockFields = ['number', 'hash', 'parentHash', 'timestamp', 'baseFeePerGas', 'gasUsed', 'gasLimit']
const placeFields = ['blockHash', 'blockNumber', 'transactionHash']
const logFields = [...placeFields, 'address', 'topics', 'data', 'logIndex']
const pick = (from: unknown, fields: string[]): object => Object.fromEntries(fields.map((name) => [name, Object(from)[name]]))
const logsOf = (logs: unknown): object[] => (logs as unknown[]).map((log) => pick(log, logFields))

/** Before Amsterdam, a node may leave out its field or give null. */
const blockOf = (block: unknown): object => ({
  ...pick(block, blockFields),
  blockAccessListHash: Object(block).blockAccessListHash ?? null,
})

/** SECURITY: kinds of node add fields of their own, so only these are compared, and nothing else is passed on. */
const shapes: Record<string, (reply: unknown) => unknown> = {
  eth_getBlockByHash: blockOf,
  eth_getBlockByNumber: blockOf,
  eth_getLogs: logsOf,
  eth_getTransactionByHash: (tx) => pick(tx, ['hash', 'blockNumber', 'from', 'to', 'input', 'value']),
  eth_getTransactionReceipt: (receipt) => ({ ...pick(receipt, [...placeFields, 'status']), logs: logsOf(Object(receipt).logs) }),
}

/** Honest nodes need not give the same number for these. */
const isEstimate = ({ method, params }: Call): boolean =>
  /^eth_(blockNumber|estimateGas|gasPrice|maxPriorityFeePerGas)$/.test(method) ||
  (method === 'eth_getTransactionCount' && params?.[1] === 'pending')

const isRevert = (error: unknown): boolean => error instanceof BaseError && /revert/i.test(error.details)

async function voteOf(ask: Ask, call: Call): Promise<Vote> {
  const reply = await ask(call)
  const value = reply === null ? null : (shapes[call.method] ?? ((same) => same))(reply)
  return { key: JSON.stringify(value).toLowerCase(), value }
}

/** SECURITY: callers take a failure's words for a reason, such as too little coin, so one node's words must not pass for all. */
function voteOfError(error: unknown): Vote {
  if (isRevert(error)) return { key: `reverted with ${revertData(error) ?? '0x'}`, error }
  return { key: `failed with ${revertData(error)}: ${Object(error).details ?? error}`, error, hasFailed: true }
}

/** SECURITY: a node that lacks a query's last block shows no logs in it, so it fails. */
async function voteOnLogs(ask: Ask, call: Call): Promise<Vote> {
  const last = await ask({ method: 'eth_getBlockByNumber', params: [Object(call.params?.[0]).toBlock, false] })
  if (!last) throw new BaseError('The node lacks the block.')
  const vote = await voteOf(ask, call)
  return { ...vote, key: Object(last).hash + vote.key }
}

class Nodes {
  readonly #asks: Ask[]
  readonly #most: number

  constructor(asks: Ask[]) {
    this.#asks = asks
    this.#most = Math.floor(asks.length / 2) + 1
  }

  async request(call: Call): Promise<unknown> {
    if (isPrompt.test(call.method)) throw new BaseError('A wallet must be the only transport of its ledger.')
    if (call.method === 'eth_sendRawTransaction') return this.#broadcast(call)
    for (let round = 1; ; round++, await new Promise((resolve) => setTimeout(resolve, pause))) {
      // Asking again is quicker than waiting for a silent node. The last round waits, since the node may only be slow.
      const vote = await this.#decide(call, round < rounds ? grace : undefined)
      if (vote?.error) throw vote.error
      if (vote) return vote.value
      if (round === rounds) throw new BaseError(`Most of the nodes do not agree on ${call.method}.`)
    }
  }

  async #decide(call: Call, patience?: number): Promise<Vote | undefined> {
    const [first, ...rest] = call.params ?? []
    const isTag = call.method === 'eth_getBlockByNumber' && !String(first).startsWith('0x')
    if (!isTag && !isEstimate(call)) return (await this.#poll(call, patience)).agreed
    const { agreed, votes } = await this.#poll(call, grace)
    const reached = agreed ? undefined : this.#reached(votes.map(({ value }) => (isTag ? Object(value).number : value)))
    if (!reached) return agreed
    return isTag ? (await this.#poll({ ...call, params: [reached, ...rest] }, patience)).agreed : { key: reached, value: reached }
  }

  /** The highest number that most nodes have reached. */
  #reached(values: unknown[]): Hex | undefined {
    const numbers = values.flatMap((value) => (/^0x[0-9a-f]+$/i.test(String(value)) ? [BigInt(String(value))] : []))
    const found = numbers.sort((a, b) => Number(b - a))[this.#most - 1]
    return found === undefined ? undefined : toHex(found)
  }

  /** Asks all nodes, until most agree or all have replied. With a `patience`, it waits only so long once most have answered or failed. */
  #poll(call: Call, patience?: number): Promise<{ agreed?: Vote; votes: Vote[] }> {
    const votes: Vote[] = []
    const isMost = (isAlike: (vote: Vote) => boolean): boolean => votes.filter(isAlike).length >= this.#most
    let timer: ReturnType<typeof setTimeout> | undefined
    return new Promise<{ agreed?: Vote; votes: Vote[] }>((resolve) => {
      const close = (agreed?: Vote): void => resolve({ agreed, votes })
      const count = (vote: Vote): void => {
        votes.push(vote)
        if (isMost(({ key }) => key === vote.key)) close(vote)
        // Kinds of node word one failure differently. If all have failed, asking again would only repeat that.
        else if (votes.length === this.#asks.length) close(votes.every(({ hasFailed }) => hasFailed) ? vote : undefined)
        else if (patience && isMost(({ hasFailed }) => hasFailed === vote.hasFailed))
          timer ??= setTimeout(() => close(), patience)
      }
      const put = call.method === 'eth_getLogs' ? voteOnLogs : voteOf
      for (const ask of this.#asks) put(ask, call).catch(voteOfError).then(count)
    }).finally(() => clearTimeout(timer))
  }

  /** One node that takes a transaction is enough. If most refuse it and no other takes it soon, the commonest refusal is thrown. */
  #broadcast(call: Call): Promise<unknown> {
    const errors: unknown[] = []
    const shareOf = (error: unknown): number => errors.filter((each) => Object(each).details === Object(error).details).length
    let timer: ReturnType<typeof setTimeout> | undefined
    return new Promise((resolve, reject) => {
      const giveUp = (): void => reject([...errors].sort((a, b) => shareOf(b) - shareOf(a))[0])
      const count = (error: unknown): void => {
        if (errors.push(error) === this.#asks.length) giveUp()
        else if (errors.length === this.#most) timer = setTimeout(giveUp, grace)
      }
      for (const ask of this.#asks) ask(call).then(resolve, count)
    }).finally(() => clearTimeout(timer))
  }
}

export function quorum([first, ...others]: readonly [Transport, ...Transport[]]): Transport {
  return (options) => {
    const opened = first(options)
    const nodes = new Nodes([opened, ...others.map((transport) => transport(options))].map(({ request }) => request as Ask))
    return { ...opened, request: ((call: Call) => nodes.request(call)) as EIP1193RequestFn }
  }
}
