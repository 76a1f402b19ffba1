// The SDK's side of `trestle-lab sending`. It makes each call of its input when that is due, and prints how they ended.
import { readFileSync } from 'node:fs'
import { json } from 'node:stream/consumers'
import { setTimeout } from 'node:timers/promises'
import { createTrestle, describe, type Order, send, sendBatch } from '@trestle/sdk'
import { http } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

type Call = { due_seconds: number; orders: [Order, ...Order[]] }

const [manifest = '', wallet, ashgrove, brindle, patience] = process.argv.slice(2)
const { ledgers: deployment, wallets } = JSON.parse(readFileSync(manifest, 'utf8'))
const trestle = createTrestle({ deployment, ashgrove: http(ashgrove), brindle: http(brindle) })
const account = privateKeyToAccount(wallets[Number(wallet) - 1].private_key)
const calls = (await json(process.stdin)) as Call[]
const began = performance.now()

async function make({ due_seconds, orders }: Call): Promise<{ seconds: number; error: string }> {
  await setTimeout(began + 1000 * due_seconds - performance.now())
  const sender = { account, signal: AbortSignal.timeout(Number(patience)) }
  const sending = orders.length > 1 ? sendBatch(trestle, { ...sender, orders }) : send(trestle, { ...sender, order: orders[0] })
  const error = await sending.then(() => '', describe)
  return { seconds: (performance.now() - began) / 1000 - due_seconds, error }
}

console.log(JSON.stringify(await Promise.all(calls.map(make))))
const { userCPUTime, systemCPUTime, maxRSS } = process.resourceUsage()
console.error(`Node used ${Math.round((userCPUTime + systemCPUTime) / 1e6)} s of CPU, and ${Math.round(maxRSS / 1024)} MB.`)
