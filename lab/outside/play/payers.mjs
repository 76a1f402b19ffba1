// Two callers who pay through current nodes and at once read through others, which may lag. Each must see its own payment.
import { formatUnits } from 'viem'
import { eventually, pick, repeat, view } from './ask.mjs'
import { seconds } from './faults.mjs'
import { askApi, askBalance, askStatus } from './questions.mjs'
import { Sdk } from './sdk.mjs'
import { LEDGERS } from './wire.mjs'

/** They read through the replica `api` and the client's `file`, until `signal` aborts. */
export function payAndRead(signal, stage, api, file) {
  const { network, record, users, errands } = stage
  const sdk = new Sdk(network, record, api)
  const config = network.clientFile({}, errands.wallets[0].keystore)

  const byCommand = async (_, ledger, { to, amount, reference }) => {
    const { code, json } = await network.trestle(
      [ledger === 'ashgrove' ? 'deposit' : 'burn', amount, '--to', to, '--ref', reference, '--config', config],
      20_000,
    )
    return code === 0 && { hash: json.source.hash, minBlock: json.min_block }
  }
  const ways = [
    [byCommand, (tx, { to }) => [askStatus(network, record, tx, file), askApi(api, record, tx), askBalance(network, record, to, file, tx.minBlock)]],
    // The SDK is not told the block: it must remember it.
    [(...order) => sdk.send(...order), (tx, { to }, ledger) => [sdk.askStatus(tx), sdk.askBalance(ledger, to, tx.minBlock)]],
  ]

  return Promise.all(
    ways.map(async ([pay, read], i) => {
      const wallet = errands.wallets[i]
      const once = async (ledger) => {
        const { amount, recipient } = users.order(ledger, wallet, 'read at once', 1, pick(users.recipients))
        const terms = { to: recipient, amount: formatUnits(BigInt(amount), 6), reference: `order-${amount}` }
        const tx = await pay(wallet, ledger, terms)
        if (!tx) return
        record.ownPayments.push({ ledger, tx: tx.hash, minBlock: tx.minBlock })
        await Promise.all(read(tx, terms, ledger))
      }
      await fund(stage, wallet)
      await repeat(signal, 500, () => once(pick(LEDGERS)))
    }),
  )
}

/** Gives a wallet tokens to burn. A reorg may drop the deposit, and then another is made. */
function fund({ network, users }, { address }) {
  const isFunded = async () => (await view(network.named('monitor/brindle'), network.ledgers.brindle.token, 'balanceOf', [address])) > 0
  return eventually('tokens to burn', async () => {
    await users.pay('ashgrove', users.wallets[0], 999, address)
    await seconds(10 * network.blockSeconds.ashgrove + 3)
    return isFunded()
  })
}
