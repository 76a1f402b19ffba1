// A bridge with a gateway is robbed and wound down. The company's customers leave through the gateway, during the pause and after it,
// while services fail and both ledgers reorganise. The Escrow is then robbed again, and those who have stayed share the second loss.
// Each repair ends the orders that wait for it, and their customers sign new ones before the bridge resumes.
import { eventually, pick, view } from '../play/ask.mjs'
import { Company } from '../play/company.mjs'
import { seconds } from '../play/faults.mjs'
import { rob, shareLoss, windDown } from '../play/succession.mjs'
import { trade } from '../play/trade.mjs'
import { stranger } from '../play/users.mjs'
import { UNIT } from '../play/wire.mjs'

let company

async function leave(stage) {
  const [{ network, record, faults }, { gateway }] = [stage, company]
  const read = (ledger, contract, ...call) => eventually(call[0], async () => view(await network.leader(ledger), network.ledgers[ledger][contract], ...call))
  const books = async () => ({
    assets: await read('ashgrove', 'token', 'balanceOf', [network.ledgers.ashgrove.custodian]),
    claims: (await read('brindle', 'token', 'totalSupply')) + (await read('ashgrove', 'custodian', 'totalOwed')),
  })
  const orders = []
  const send = (order, loss) => gateway.create(Object.assign(order, { loss })).then(() => orders.push(order))
  const exit = (loss) => async (_, units, customer) => send((await company.signed('brindle', units, { customer, to: stranger() })).order, loss)
  const enter = (_, units) => send(company.payment('ashgrove', pick(['treasury', 'instant']), units, stranger()))
  const rush = (loss, plot) => trade(company, [exit(loss), exit(loss), exit(loss), enter], 10, plot)
  const signAgain = (loss) => async () => {
    for (const order of orders.filter((each) => each.loss === loss)) {
      order.isStale = true
      const customer = company.customers.find(({ address }) => address.toLowerCase() === order.sender)
      await exit(loss)(company, Math.floor(order.amount / UNIT), customer)
    }
  }

  await windDown(stage, () => rush(0, () => Promise.all([faults.strike('kill', 'gateway-1', 3), seconds(6)])), signAgain(0))
  await rush(0, () =>
    faults.background([
      ['kill', 'gateway-1', 4],
      ['kill', 'coordinator-1', 5],
      ['wipe', 'signer-1 monitor api-1', 3],
    ]),
  )
  await gateway.settle(90)

  await rob(stage)
  const second = await books()
  await rush(1, () => seconds(4))
  await shareLoss(stage, second.claims, [], signAgain(1))
  await rush(1, () => seconds(4))
  await gateway.settle(90)
  await gateway.list()

  const last = new Map(record.reports.map((report) => [report.amount, report]).filter(([, { what }]) => what === 'list'))
  record.exodus = { second, left: await books(), payments: [] }
  for (const { amount, loss, isStale, recipient } of orders) {
    const { status, reason, paidOut } = last.get(amount)
    const got = await read(loss === undefined ? 'brindle' : 'ashgrove', 'token', 'balanceOf', [recipient])
    record.exodus.payments.push({ amount, loss, isStale, got, status, reason, paidOut })
  }
}

export default {
  rate: 10,
  scenario: 'duration = "1m"\n\n[gateway]\nfloat = 1000\ndatabase = "sqlite"\n',

  async before(stage) {
    stage.record.move = {}
    company = await Company.open(stage, { customers: 60, screens: false })
  },

  funding: () => company.fundCustomers(() => 999),

  async during({ users, faults }) {
    users.largeShare = 0
    await Promise.all([users.sendEveryKind(), faults.background([['kill', 'coordinator-1', 6]])])
  },

  epilogue: leave,
}
