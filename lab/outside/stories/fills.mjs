// Wallets and a gateway send more fast deposits than two fillers may have at risk. Reorgs drop deposits that have been filled: most are sent
// again, and some are abandoned. One filler is killed and comes straight back, the other is frozen through a reorg, and then both are down
// for so long that deposits become final unfilled.
import { pick } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { HOME } from '../play/market.mjs'
import { Caller, payByWallet } from '../play/shoppers.mjs'
import { UNIT } from '../play/wire.mjs'

const MAX_AT_RISK = 1500
let company, treasury

async function plot({ faults }) {
  const reorg = (depth) => faults.reorg(HOME, { depth, drop_share: 0.5 })
  for (const step of [
    () => reorg(3),
    () => faults.strike('kill', 'filler-1', 0),
    () => Promise.all([faults.strike('freeze', 'filler-2', 6), reorg(4), faults.strikeLeader('kill', 'brindle', 5)]),
    () => Promise.all([faults.strike('kill', 'filler-1 filler-2', 24), seconds(3).then(() => reorg(2))]),
    () => Promise.all([reorg(3), faults.strike('kill', 'coordinator-1 gateway-1', 6)]),
  ]) {
    await seconds(8).then(step)
  }
}

export default {
  isMarket: true,
  ashgroveSeconds: 2,
  scenario: `duration = "1m"\n\n[gateway]\nreplicas = 2\n\n[fillers]\ncount = 2\ninventory = 20_000\nmax_at_risk = ${MAX_AT_RISK}\n`,

  async before(market) {
    const { network, record } = market
    company = new Caller(market, 'main').listen()
    treasury = market.watch(network.account('treasury').address)
    record.fillers = Object.fromEntries(network.matching(/^filler-/).map(({ name }) => [market.watch(network.account(name).address), MAX_AT_RISK * UNIT]))
    await market.mintDollars([treasury])
  },

  during(market) {
    const byWallet = (mayAbandon) => () => payByWallet(market, pick(market.wallets), HOME, 'brindle', { isFast: true, mayAbandon })
    const byTreasury = () => company.pay(treasury, HOME, 'brindle', { isFast: true })
    const deals = [byWallet(false), byWallet(false), byWallet(true), byTreasury, byTreasury]
    return market.trade(7, () => pick(deals)(), plot(market))
  },

  after: () => company.settle(),
}
