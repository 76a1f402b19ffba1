// A payout service: it pays each order in a file, and exits when all have ended for good. Kill it whenever you like.
//
//   TRESTLE_KEY=0x... npx tsx payout-service.ts payouts.json settled.jsonl
//
// It records nothing before paying. The list of settled orders only saves work: lose it, and nobody is paid twice.
import { appendFileSync, existsSync, readFileSync } from 'node:fs'
import { setTimeout } from 'node:timers/promises'
import { createTrestle, type Deployment, describe, type Order, pay, RefusedError, type Transfer } from '@trestle/sdk'
import { type Hex, http } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

type Payouts = { deployment: Deployment; api: string[]; ashgrove: string; brindle: string; orders: Order[] }

const atOnce = 16
const [payoutsFile = 'payouts.json', settledFile = 'settled.jsonl'] = process.argv.slice(2)
const { deployment, api, ashgrove, brindle, orders }: Payouts = JSON.parse(readFileSync(payoutsFile, 'utf8'))
const trestle = createTrestle({ deployment, api, ashgrove: http(ashgrove), brindle: http(brindle) })
const account = privateKeyToAccount(process.env.TRESTLE_KEY as Hex)

/** All that makes a payment what it is. Each sender has references of its own, on each ledger of each bridge. */
function keyOf({ direction, to, amount, reference, numbered }: Order): string {
  const end = direction === 'deposits' ? deployment.ashgrove : deployment.brindle
  const bridge = end.version1_bridge ?? end.earlier_bridges?.[0] ?? end.bridge // A takeover or a move keeps the references.
  return JSON.stringify({ chain_id: end.chain_id, bridge, from: account.address, direction, to, amount, reference, numbered })
}

async function settle(order: Order): Promise<void> {
  const log = (state: string, detail: string) =>
    console.log(`${order.reference ?? JSON.stringify(order.numbered)}: ${state}: ${detail}`)
  const onProgress = ({ stage, explanation }: Transfer) => log(stage, explanation)
  for (;;) {
    try {
      const { stage, source } = await pay(trestle, {
        account,
        order,
        final: true,
        onProgress,
        signal: AbortSignal.timeout(600_000),
      })
      if (stage !== 'minted' && stage !== 'released') {
        process.exitCode = 1 // A refund uses up the reference too, so paying that customer after all takes a new one.
        return log('unsettled', `It ended as ${stage}.`)
      }
      return appendFileSync(settledFile, `{"order":${keyOf(order)},"tx":"${source.hash}"}\n`)
    } catch (error) {
      if (error instanceof RefusedError) {
        process.exitCode = 1 // It needs a person, and stays unsettled for the next run.
        return log('refused', error.message)
      }
      log('retrying', describe(error))
      await setTimeout(1000)
    }
  }
}

const settled = existsSync(settledFile) ? readFileSync(settledFile, 'utf8') : ''
const queue = orders.filter((order) => !settled.includes(`{"order":${keyOf(order)},`)).values()
await Promise.all(
  Array.from({ length: atOnce }, async () => {
    for (const order of queue) await settle(order)
  }),
)
