// The SDK's side of `trestle-lab answers`. It answers each line of its input, a kind of question and its subject, with a line.
import { readFileSync } from 'node:fs'
import { createInterface } from 'node:readline'
import { answer, balance, createTrestle, getTransfers, quote } from '@trestle/sdk'
import { type Hex, webSocket } from 'viem'

const [manifest = '', api, ashgrove, brindle] = process.argv.slice(2)
const deployment = JSON.parse(readFileSync(manifest, 'utf8')).ledgers
const trestle = createTrestle({ deployment, api, ashgrove: webSocket(ashgrove), brindle: webSocket(brindle) })

function ask(kind: string | undefined, subject: Hex): Promise<unknown> {
  if (kind === 'balance') return balance(trestle, { direction: 'deposits', address: subject })
  if (kind === 'quote') return quote(trestle, { direction: 'deposits', amount: '10' })
  if (kind === 'status') return getTransfers(trestle, { tx: subject })
  return answer(trestle.api.GET('/v1/transfers', { params: { query: { address: subject } } }))
}

console.log('ready')
for await (const line of createInterface({ input: process.stdin })) {
  const [kind, subject] = line.split(' ')
  console.log(JSON.stringify(await ask(kind, subject as Hex).catch(String)))
}
