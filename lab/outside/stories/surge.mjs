// Five times peak through the gateway for three minutes, with real block times and Ethereum's limits. Two signers are dead. Each replica
// of the gateway, its database, a coordinator and each ledger's leader fail in turn, and a reorg of each ledger drops half of two blocks.
import { pick } from '../play/ask.mjs'
import { Company } from '../play/company.mjs'
import { seconds } from '../play/faults.mjs'
import { between, stranger } from '../play/users.mjs'

const [RATE, SECONDS] = [1500, 180]
const [CUSTOMERS, BUSY_CUSTOMERS, PARTNERS] = [6000, 20, 20]
/** Each tick sends so many transfers each way. Of those, `SINGLES` have requests of their own, and the rest share one. */
const [PER_TICK, SINGLES] = [50, 5]
/** A customer may use no number that is this far above one which has yet to be answered. */
const WINDOW = 64
const LIMITS = 'gas_limit = 60_000_000\nmax_tx_gas = 16_777_216\n'

let company, burns

const someUnits = () => (Math.random() < 0.02 ? between(1000, 1500) : between(1, 20))

/** One transfer in a thousand is refused or blocked, and one deposit in fifty goes to a new holder. */
function deposit({ refused }) {
  const luck = Math.random()
  if (luck < 0.001) return company.payment('ashgrove', 'treasury', between(1, 20), refused.brindle[0])
  return company.payment('ashgrove', 'treasury', someUnits(), luck < 0.021 ? stranger() : pick(company.customers).address)
}

/** The first burn of each tick is by one of the busy customers. No other customer has a window's worth. */
function burn({ refused, recipients }, i) {
  const customer = i % PER_TICK ? BUSY_CUSTOMERS + (i % (CUSTOMERS - BUSY_CUSTOMERS)) : (i / PER_TICK) % BUSY_CUSTOMERS
  return [company.customers[customer], someUnits(), Math.random() < 0.001 ? refused.ashgrove[0] : recipients[between(0, PARTNERS)]]
}

function load({ users }) {
  const [{ gateway }, loading, answers] = [company, new AbortController(), []]
  const send = (orders, singles) => [
    ...orders.slice(0, singles).map((order) => gateway.create(order)),
    gateway.createMany(orders.slice(singles)),
    gateway.create(orders.at(-1)), // It races its batch.
  ]
  return company.pace(loading.signal, RATE / PER_TICK, () => {
    const [busy, ...others] = burns.slice(answers.length * PER_TICK, (answers.length + 1) * PER_TICK)
    const earlier = answers.filter((_, tick) => (answers.length - tick) % BUSY_CUSTOMERS === 0).slice(0, 2 - WINDOW)
    answers.push(Promise.all(earlier).then(() => gateway.create(busy)))
    if (answers.length * PER_TICK === burns.length) loading.abort()
    const deposits = Array.from({ length: PER_TICK }, () => deposit(users))
    return Promise.all([answers.at(-1), ...send(others, SINGLES - 1), ...send(deposits, SINGLES)])
  })
}

export default {
  ashgroveSeconds: 12,
  rate: 1,
  forms: ['plain', 'gasless'],
  largeShare: 0,
  // Starting a command holds up the recorder, whose memory is large. A delivery has up to 18,000 transfers, which it could not keep.
  commandPause: 20_000,
  asksOfDeliveries: false,
  scenario: `duration = "1m"\n\n[gateway]\nfloat = 1000\n\n[ashgrove]\n${LIMITS}\n[brindle]\n${LIMITS}`,

  async before(stage) {
    company = await Company.open(stage, { customers: CUSTOMERS, screens: false, maxBodyBytes: 2 ** 19 })
    company.listeners.refusing.events = 0.01
  },

  // One thread signs under a thousand orders a second, so all are signed beforehand. The deepest lane waits for over six minutes.
  async funding({ users }) {
    const [planned, needs] = [Array.from({ length: RATE * SECONDS }, (_, i) => burn(users, i)), new Map()]
    for (const [customer, units] of planned) needs.set(customer, (needs.get(customer) ?? 0) + units + 1)
    const funded = company.fundCustomers((customer) => needs.get(customer) ?? 1)
    ;[burns] = await Promise.all([seconds(20).then(() => company.signedBurns(planned)), funded, users.sendEveryKind(['ashgrove'])])
  },

  async during(stage) {
    const { record, faults, users } = stage
    const at = (second, fault) => seconds(second).then(fault)
    record.surge = { began: Date.now(), ended: Date.now() + 1000 * SECONDS }
    company.listen({ follows: false })
    await Promise.all([
      load(stage),
      users.sendEveryKind(['brindle']),
      at(20, () => faults.strike('kill', 'gateway-1', 15)),
      at(35, () => faults.strikeLeader('kill', 'ashgrove', 15)),
      at(55, () => faults.strike('freeze', 'gateway-2', 15)),
      at(80, () => faults.reorg('ashgrove', { depth: 2, drop_share: 0.5 })),
      at(100, () => faults.strike('kill', 'gateway-db', 3)),
      at(120, () => faults.strike('kill', 'coordinator-1', 20)),
      at(145, () => faults.strikeLeader('kill', 'brindle', 10)),
      at(160, () => faults.reorg('brindle', { depth: 2, drop_share: 0.5 })),
      // The first lane's last deposits are minted about 110 s after the load ends.
      faults.strike('kill', 'signer-4 signer-5', SECONDS + 110),
    ])
    await company.finish()
  },

  ending: () => company.gateway.settle(300),
  after: () => company.close(),
}
