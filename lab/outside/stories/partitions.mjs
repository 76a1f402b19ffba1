// Everyone is honest, and many see only the past. A validator of each ledger is cut off together with a replica of the API, and
// the commands are pointed at it. Then a validator's folder is restored in place, and all validators are restarted.
import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { pick, repeat, serve } from '../play/ask.mjs'
import { seconds } from '../play/faults.mjs'
import { freePort, through } from '../play/links.mjs'
import { Merchant } from '../play/merchant.mjs'
import { startProxies } from '../play/proxies.mjs'
import { askApi } from '../play/questions.mjs'
import { askThrough, someId } from '../play/watchers.mjs'
import { byLedger, LEDGERS } from '../play/wire.mjs'

/** Longer than any `max_head_age`, so that the nodes are asked both while their heads are recent and once they are not. */
const PARTITION_SECONDS = 80
const SMALL_SIDE = 'ashgrove/validator-3 brindle/validator-3 api-2'

let merchant
let links

export default {
  async before({ network, record, users }) {
    links = await wirePartition(network)
    merchant = new Merchant(network, record, users.wallets[0].address)
    await merchant.open()
  },

  async during(stage) {
    const { network, users, faults, errands } = stage
    const [payer, follower] = errands.wallets
    await users.sendWhales()
    await Promise.all([
      errands.fund(payer, 200_000),
      errands.followAdvice(follower),
      faults.background([
        ['kill', 'api-1', 14],
        ['wipe', 'api-2', 6],
      ]),
    ])
    // The reorg may come a block too late to drop the first part.
    for (let i = 0; i < 2; i++) await errands.payInParts(payer, faults, network.named('signer-5/brindle'))
    await faults.cut(SMALL_SIDE, links, () => askDuringPartition(stage))
    await seconds(10)
    users.whalesUntil = 0
    await Promise.all(LEDGERS.map((ledger) => faults.restoreInPlace(ledger)))
    await seconds(5)
    await Promise.all(LEDGERS.map((ledger) => faults.restartValidators(ledger)))
    await seconds(10)
  },

  after: (stage) => merchant.hearTheEnd(stage),
}

/** Leads every connection between the small side and the other validators through a link. */
async function wirePartition(network) {
  const portsOf = ({ dir }) =>
    readFileSync(join(dir, 'config.toml'), 'utf8')
      .match(/\[listen\][^[]*/)[0]
      .match(/(?<=:)\d+/g)
  const validators = LEDGERS.flatMap(network.validators)
  const [small, large] = [true, false].map((wanted) => validators.filter(({ name }) => SMALL_SIDE.includes(name) === wanted))
  const ports = validators.flatMap(portsOf)
  const proxies = await startProxies(ports.map((port) => ['wire', port]))
  const [toSmall, toLarge] = [small, large].map((nodes) => nodes.flatMap(portsOf).map((from) => ({ from, to: proxies.urls[ports.indexOf(from)] })))
  for (const member of [...validators, network.named('api-2')]) {
    await network.reconfigure(member, through(large.includes(member) ? toSmall : toLarge))
    await network.ready(member)
  }
  return proxies
}

async function askDuringPartition({ network, record, faults }) {
  const urls = byLedger((ledger) => network.validators(ledger).map(({ rpc }) => rpc))
  const distant = async (nodes) => (await startProxies(nodes.map((url) => ['distant', url, 20]))).urls
  const far = { ashgrove: await distant(urls.ashgrove), brindle: await distant(urls.brindle) }
  const [dead, hanging] = [`http://127.0.0.1:${await freePort()}`, await serve(0, () => {})]
  const several = {
    'a cut-off node before two distant ones': byLedger((ledger) => [urls[ledger][2], far[ledger][0], far[ledger][1]]),
    'a hanging node before two good ones': byLedger((ledger) => [hanging, urls[ledger][0], urls[ledger][1]]),
    'a cut-off node and a dead one': byLedger((ledger) => [urls[ledger][2], dead]),
  }
  const lone = {
    'one cut-off node of each ledger': byLedger((ledger) => [urls[ledger][2]]),
    'one cut-off node of Ashgrove': { ashgrove: [urls.ashgrove[2]] },
    'one cut-off node of Brindle': { brindle: [urls.brindle[2]] },
  }
  const asking = new AbortController()
  const ask = (views) => Promise.all(Object.entries(views).map(([name, nodes]) => askThrough(asking.signal, network, record, name, nodes)))
  await Promise.all([
    ask(several),
    ask(lone),
    repeat(asking.signal, 200, () => askApi(pick(network.matching(/^api-/)), record, someId(record))),
    seconds(15).then(() => faults.reorg('ashgrove', { depth: 6, drop_share: 0.05 })),
    seconds(20).then(() => faults.reorg('brindle', { depth: 2, drop_share: 0.05 })),
    seconds(PARTITION_SECONDS).then(() => asking.abort()),
  ])
}
