// Makes one attempt at a payment for pay_once_test.go, which describes it in $ATTEMPT, and prints the transaction that paid.
import { authorize, type ContractAccount, createTrestle, send, sendBatch, submit } from '@trestle/sdk'
import { concat, createWalletClient, http } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'

const { way, deployment, ashgrove, brindle, key, contract, sponsor, orders, timeoutMs } = JSON.parse(process.env.ATTEMPT ?? '')
const trestle = createTrestle({ deployment, ashgrove: http(ashgrove), brindle: http(brindle) })
const [owner, order, signal] = [privateKeyToAccount(key), orders[0], AbortSignal.timeout(timeoutMs)]

// The smart account of smart_account_test.go.
const wallet = createWalletClient({ account: owner, transport: http(order.direction === 'deposits' ? ashgrove : brindle) })
const smart: ContractAccount = {
  type: 'contract',
  address: contract,
  sendTransaction: ({ to, data, value }) =>
    wallet.sendTransaction({ chain: null, to: contract, data: concat([to, data]), value }),
  signTypedData: async (typed) => concat([await owner.signTypedData(typed), '0x00']),
}
const account = BigInt(contract) === 0n ? owner : smart

const ways = {
  single: () => send(trestle, { account, order, signal }),
  gasless: async () =>
    submit(trestle, {
      account: privateKeyToAccount(sponsor),
      authorization: await authorize(trestle, { account, order }),
      signal,
    }),
  batch: () => sendBatch(trestle, { account, orders, signal }),
}
console.log((await ways[way as keyof typeof ways]()).tx)
