import { readFileSync } from 'node:fs'
import { createTrestle, deposit, pay, quote } from '@trestle/sdk'
import { http } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const { ledgers, processes, wallets } = JSON.parse(readFileSync(process.argv[2] ?? '.run/demo/network.json', 'utf8'))
const find = (name: string) => processes.find((each: { name: string }) => each.name === name)

const trestle = createTrestle({
  deployment: ledgers,
  api: find('api-1').url,
  ashgrove: http(find('ashgrove/validator-1').rpc),
  brindle: http(find('brindle/validator-1').rpc),
})
const account = privateKeyToAccount(wallets[0].private_key)
const order = deposit({ to: wallets[1].address, amount: '12.50', reference: 'invoice 1041' })

console.log(`It needs ${(await quote(trestle, order)).confirmations} confirmations.`)
await pay(trestle, { account, order, onProgress: ({ stage, explanation }) => console.log(stage, '-', explanation) })
