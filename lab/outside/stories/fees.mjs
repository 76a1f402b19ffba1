// Everyone is honest, and gas is dear. Strangers drive up both base fees while the nodes have geth's fee cap, at last beyond what the
// coordinators will pay. Users pay and relay meanwhile, and one retries a payment that the fee has outgrown.
import { burn, createTrestle, deposit, sendBatch } from '@trestle/sdk'
import { formatUnits, http as transport } from 'viem'
import { eventually, pick, rpc, timed } from '../play/ask.mjs'
import { Crowd } from '../play/crowd.mjs'
import { seconds } from '../play/faults.mjs'
import { HOSTED } from '../play/network.mjs'
import { byLedger, LEDGERS } from '../play/wire.mjs'

let crowds

export default {
  ashgroveSeconds: 2,
  rate: 60,
  mix: { plain: 2, batched: 1 },
  forms: ['plain', 'batched'],
  largeShare: 0.005,
  scenario: `${HOSTED}\n[ashgrove]\ngas_limit = 100_000_000\n\n[brindle]\ngas_limit = 100_000_000\n`,

  before(stage) {
    stage.record.sieges = []
    crowds = byLedger((ledger) => Object.assign(new Crowd(stage, ledger), { target: 20 }))
  },

  async during(stage) {
    const { network, record, users, faults, errands, say } = stage
    const [payer, retrier] = errands.wallets
    const drill = (rule, outcome) => record.drills.push({ rule, outcome, promised: 'done' })
    const hold = (fees) => Promise.all(LEDGERS.map((ledger) => crowds[ledger].hold(fees[ledger])))
    const besiege = async (what, fees, during, bars) => {
      say(what)
      const began = Date.now()
      await hold(fees)
      await during()
      record.sieges.push({ what, fees, began, ended: Date.now(), bars })
    }
    const pay = (what) => Promise.all(LEDGERS.map((ledger) => errands.pay(errands.open(what, ledger, payer, 7, 1), what)))
    await users.sendWhales()
    await users.pay('ashgrove', users.wallets[0], 999, users.commander.address)
    await Promise.all([errands.fund(payer, 900), errands.fund(retrier, 900), faults.background([['kill', 'coordinator-2', 6]])])
    await hold({ ashgrove: 20, brindle: 20 })
    await Promise.all(LEDGERS.map((ledger) => retryOutgrown(stage, ledger, retrier)))

    await besiege('100 and 45 gwei', { ashgrove: 100, brindle: 45 }, () => Promise.all([seconds(25), pay('a payment at a high fee')]))
    await besiege('250 and 65 gwei', { ashgrove: 250, brindle: 65 }, () =>
      Promise.all([
        faults.strike('kill', 'coordinator-1', 25),
        seconds(10).then(() => faults.reorg('ashgrove', { depth: 4 })),
        seconds(15).then(() => faults.reorg('brindle', { depth: 2 })),
        ...LEDGERS.map(async (ledger) => drill(`the SDK sends a batch on ${ledger}`, await sendMany(stage, ledger, 500, byNumber))),
        ...LEDGERS.map(async (ledger) => drill(`the SDK sends texts on ${ledger}`, await sendMany(stage, ledger, TEXTS[ledger], byText))),
        network
          .tryAdmin('refuse', '0x000000000000000000000000000000000000dEaD')
          .then(({ code, stderr }) => drill('the admin acts', code === 0 ? 'done' : stderr)),
      ]),
    )
    await besiege(
      'no coordinator at 250 and 65 gwei',
      { ashgrove: 250, brindle: 65 },
      () =>
        faults.strike('kill', 'coordinator-1 coordinator-2', () =>
          Promise.all(LEDGERS.map(async (ledger, i) => drill(`relay from ${ledger}`, await relay(stage, ledger, errands.wallets[2 + i])))),
        ),
      true,
    )
    await besiege('400 and 120 gwei', { ashgrove: 400, brindle: 120 }, () => Promise.all([seconds(30), pay('a payment at a higher fee')]))
    users.whalesUntil = 0
    await besiege('650 gwei', { ashgrove: 650, brindle: 650 }, () => seconds(15).then(() => hold({ ashgrove: 250, brindle: 45 })), true)
    await seconds(35)
    for (const ledger of LEDGERS) crowds[ledger].leave()
  },
}

/** A payment is sent and its program stopped. Ten blocks that outbid it then treble the base fee. The retry cannot know that transaction for its own. */
async function retryOutgrown({ faults, errands }, ledger, wallet) {
  const errand = errands.open('a payment that the fee outgrows', ledger, wallet, 11, 1)
  await crowds[ledger].outbid(faults, 12, () => errands.send(errand, 'outgrown', undefined, ['--timeout', '3s']))
  await crowds[ledger].hold(70)
  await errands.pay(errand, 'outgrown', undefined, ['--replace-pending'])
}

/** So many texts fit the fee cap at 250 and 65 gwei, but not with the usual room for the fee to double. */
const TEXTS = { ashgrove: 100, brindle: 400 }
const byText = ({ amount }) => ({ reference: `order-${amount}` })
const byNumber = (_, number) => ({ numbered: { series: 'payroll', number } })

async function sendMany({ network, users }, ledger, length, nameOf) {
  const client = createTrestle({
    deployment: network.listed,
    oneNode: true,
    ...byLedger((each) => transport(pick(network.nodes(each)).rpc + network.nodePath)),
  })
  const orders = Array.from({ length }, () => users.order(ledger, users.commander, 'by the SDK', 1, pick(users.recipients)))
  const make = (order, number) =>
    (ledger === 'ashgrove' ? deposit : burn)({ to: order.recipient, amount: formatUnits(BigInt(order.amount), 6), ...nameOf(order, number) })
  const { result, error } = await timed(() => sendBatch(client, { account: users.commander, orders: orders.map(make), signal: AbortSignal.timeout(30_000) }))
  if (result)
    users.record.txs.push({ ledger, hash: result.tx.toLowerCase(), amounts: orders.map(({ amount }) => amount), answers: [{ error: 'not recorded' }] })
  return error ?? 'done'
}

/** Relays a transfer that has a quarter of a minute's traffic ahead of it. */
async function relay({ network, users }, ledger, { keystore }) {
  await seconds(15)
  const { tx } = await users.pay(ledger, users.wallets[16], 5)
  await eventually('the payment', () => rpc(network.named(`monitor/${ledger}`), 'eth_getTransactionReceipt', tx))
  const { code, stderr } = await network.trestle(['relay', tx, '--config', network.clientFile({}, keystore)], 70_000)
  return code === 0 ? 'done' : `exit ${code}: ${stderr}`
}
