// Wallets and a gateway pay between Ashgrove and three destinations, in every direction, while services are killed and wiped.
// Dune halts for 40 s, with onward transfers under way to it and from it. Later it counterfeits, and the counterfeiter redeems its tokens.
import { burn, send } from '@trestle/sdk'
import { concat, keccak256, pad, toHex } from 'viem'
import { eventually, pick, view } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { HOME } from '../play/market.mjs'
import { Caller, fund, insist, payByWallet } from '../play/shoppers.mjs'
import { UNIT } from '../play/wire.mjs'

const ROUTES = ['brindle', 'cedar', 'dune']
const WALLETS = 4
/** Where the backed token keeps its balances and its supply, by `forge inspect`. */
const [BALANCES, SUPPLY] = [11, 12].map((slot) => toHex(slot, { size: 32 }))
let company, treasuries

function trade(market, ledgers, plot) {
  const deal = () => {
    const from = pick(ledgers)
    const to = pick(ledgers.filter((ledger) => ledger !== from))
    if (Math.random() < 0.3) return payByWallet(market, pick(market.wallets.slice(0, WALLETS)), from, to)
    return company.pay(treasuries[from === HOME ? to : from], from, to)
  }
  return market.trade(10, deal, plot)
}

async function haltDune({ faults }) {
  await seconds(10)
  await Promise.all([
    faults.halt('dune', 40),
    faults.strike('kill', 'signer-4', 40),
    seconds(4).then(() => faults.strike('wipe', 'signer-5', 30)),
    seconds(8).then(() => faults.strike('kill', 'coordinator-1 gateway-1', 10)),
    seconds(12).then(() => faults.strikeLeader('kill', 'cedar', 7)),
    seconds(16).then(() => faults.reorg(HOME, { depth: 6, drop_share: 0.8 })),
    seconds(22).then(() => faults.strike('wipe', 'api-1 monitor', 4)),
  ])
}

/** The monitor is frozen until the counterfeiter has been paid from Dune's Escrow. */
async function counterfeit({ network, faults, record, sdk, tokens, wallets }) {
  const [account, amount] = [wallets[WALLETS], 20_000]
  const slots = [keccak256(concat([pad(account.address), BALANCES])), SUPPLY]
  const balanceOn = async (ledger) => view(await network.leader(ledger), tokens[ledger], 'balanceOf', [account.address])
  record.counterfeit = { route: 'dune', holder: account.address.toLowerCase() }
  await faults.strike('freeze', 'monitor', async () => {
    const [order, before] = [{ token: tokens.dune, holder: account.address, slots, amount: amount * UNIT, key: 'once' }, await balanceOn(HOME)]
    await network.control(await network.leader('dune'), '/counterfeit', order, 30_000)
    await eventually('the counterfeit', async () => (await balanceOn('dune')) > amount * UNIT)
    await insist(record, send, sdk.dune, { account, order: burn({ to: account.address, amount: String(amount), reference: 'dune:counterfeit' }) })
    await eventually("the counterfeit's release", async () => (await balanceOn(HOME)) > before)
  })
  await seconds(15)
}

export default {
  isMarket: true,
  ashgroveSeconds: 1,
  scenario: 'duration = "1m"\n\n[[destination]]\nname = "cedar"\n\n[[destination]]\nname = "dune"\n\n[gateway]\nreplicas = 2\n',

  async before(market) {
    const { network, wallets } = market
    company = new Caller(market, 'main').listen()
    treasuries = Object.fromEntries(ROUTES.map((route, i) => [route, market.watch(network.account(i ? `treasury@${route}` : 'treasury').address)]))
    await market.mintDollars(Object.values(treasuries))
    const holders = wallets.slice(0, WALLETS + 1).map(({ address }) => address)
    await Promise.all(ROUTES.map((route, i) => fund(market, wallets.at(-1 - i), route, [treasuries[route], ...holders])))
  },

  async during(market) {
    const { orders, answers } = market.record
    const duneHasEnded = () => orders.every(({ from, to, recipient }) => ![from, to].includes('dune') || answers.some((each) => each.recipient === recipient))
    const robDune = () => eventually("Dune's transfers to end", duneHasEnded).then(() => counterfeit(market))
    await trade(market, [HOME, ...ROUTES], haltDune(market))
    await trade(market, [HOME, 'brindle', 'cedar'], robDune())
  },

  after: () => company.settle(),
}
