// What a company does with its gateway in a day. Each deal is given the company and an amount in units.
import { setTimeout as sleep } from 'node:timers/promises'
import { pick } from './ask.mjs'
import { dollars, newCustomer } from './company.mjs'
import { between } from './users.mjs'
import { UNIT } from './wire.mjs'

/** A payment of any of the five queues. */
async function anyPayment(company, units, fate) {
  const [ledger, form] = pick([
    ['ashgrove', 'treasury'],
    ['brindle', 'treasury'],
    ['ashgrove', 'instant'],
    ['ashgrove', 'sponsored'],
    ['brindle', 'sponsored'],
  ])
  const lasts = ledger === 'brindle' && ['denied', 'withdrawn'].includes(fate) ? 45 : undefined // These must end within the story.
  return form === 'sponsored' ? (await company.signed(ledger, units, { fate, lasts })).order : company.payment(ledger, form, units, undefined, { fate })
}

const deposit = (company, units, fields) => company.payment('ashgrove', 'treasury', units, undefined, fields)
const withFate = (fate) => async (company, units) => company.gateway.create(await anyPayment(company, units, fate))

const cancelled = (fate, delay) => async (company, units) => {
  const order = await anyPayment(company, units, fate)
  await company.gateway.create(order)
  await sleep(between(0, delay))
  await company.gateway.cancel(order)
}

/** These mean the same after a recovery as before it. */
export const LASTING_DEALS = {
  plain: withFate(undefined),
  held: withFate('held'),
  denied: withFate('denied'),
  withdrawn: cancelled('withdrawn', 15_000),
  batch: async (company, units) => company.gateway.createMany(await Promise.all(Array.from({ length: 20 }, () => anyPayment(company, units)))),
  large: (company, units) => company.gateway.create(deposit(company, 1000 + units, { metadata: { 'cost centre': `=${units}` } })),
  referenced: (company, units) => company.gateway.create(deposit(company, units, { ledger_reference: `invoice-${company.record.orders.length}` })),

  /** One request goes to every replica at once, and again later. */
  async repeated(company, units) {
    const [{ gateway }, order] = [company, await anyPayment(company, units)]
    await Promise.all([...gateway.replicas.map((replica) => gateway.create(order, replica)), gateway.createMany([order])])
    await sleep(between(0, 20_000))
    await gateway.create(order)
  },
}

export const DEALS = {
  ...LASTING_DEALS,
  hasty: cancelled('hasty', 600),

  /** Two bodies race for one key, each at a replica of its own. */
  contested(company, units) {
    const first = deposit(company, units, { fate: 'contested' })
    const both = [first, deposit(company, units, { fate: 'contested', key: first.key })]
    return Promise.all(both.map((order, i) => company.gateway.create(order, company.gateway.replicas.at(-i))))
  },

  async conflicting(company, units) {
    const [{ gateway }, order] = [company, deposit(company, units)]
    await gateway.create(order)
    await gateway.clash(order, 'idempotency_conflict', order.key, { ...gateway.bodyOf(order), amount: dollars(order.amount + UNIT) })
  },

  /** A signed order or a ledger's reference comes back under another key. Its recipient is good, since one that has failed may be tried again. */
  async twinned(company, units) {
    const [{ gateway, record }, to] = [company, pick(company.users.recipients)]
    const referenced = () => company.payment('ashgrove', 'treasury', units, to, { ledger_reference: `twin-${record.orders.length}` })
    const order = units % 2 ? (await company.signed('brindle', units, { to })).order : referenced()
    await gateway.create(order)
    await gateway.clash(order, 'reference_in_use', `${order.key}-again`, gateway.bodyOf(order))
  },

  /** Somebody else submits the customer's order too. */
  async bypassed(company, units) {
    const { gateway, sender, users, network, record } = company
    const { order, args } = await company.signed('brindle', units, { fate: 'bypassed' })
    record.company.shared.push({ amount: order.amount, r: args[1].signature.slice(2, 66) })
    const submit = () => sender.call('brindle', pick(users.wallets), network.ledgers.brindle.bridge, 'burnFor', args, { amounts: [order.amount] })
    await Promise.all([sleep(between(0, 1500)).then(() => gateway.create(order)), sleep(between(0, 3000)).then(submit)])
  },

  async unfunded(company, units) {
    const { order } = await company.signed('brindle', units, { customer: newCustomer(), lasts: 30, fate: 'unfunded' })
    await company.gateway.create(order)
  },
}

/** Makes so many deals a second for as long as `plot` takes, and then waits for their answers. */
export async function trade(company, deals, rate, plot) {
  const trading = new AbortController()
  const paced = company.pace(trading.signal, rate, async () => pick(Object.values(deals))(company, between(1, 20)))
  await plot().finally(() => trading.abort())
  await paced
  await company.finish()
}

/** The treasury burns only what it holds above its float, so its last payouts wait for this. */
export async function topUp({ users, treasury, record }) {
  const payouts = record.orders.filter(({ ledger, form }) => ledger === 'brindle' && form === 'treasury')
  const units = payouts.reduce((sum, { amount }) => sum + amount / UNIT, 0)
  await Promise.all(Array.from({ length: Math.ceil(units / 999) }, () => users.pay('ashgrove', pick(users.wallets), 999, treasury.address)))
}
