// Everyone is honest. Clients race to pay and to cancel the same references while the guardian cancels changes and the admin makes others.
// Then a flood arrives that needs a distant signer, and at last no coordinator runs for over a minute.

import { authorize, burn, createTrestle, deposit, sendBatch, submit } from '@trestle/sdk'
import { encodeFunctionData, formatUnits, http as transport } from 'viem'
import { eventually, http, pick, repeat, rpc, statusOf, timed, view } from '../play/ask.mjs'
import { contest, fundContestants } from '../play/contests.mjs'
import { seconds } from '../play/faults.mjs'
import { through } from '../play/links.mjs'
import { startProxies } from '../play/proxies.mjs'
import { hearAlerts } from '../play/runbook.mjs'
import { abi, byLedger, LEDGERS, plain, UNIT } from '../play/wire.mjs'

const ONE_WAY_MS = 250
/** Ashgrove's confirmations rise, and Brindle's fall. */
const SETTINGS = { ashgrove: { confirmations: [10, 18, 34], checkpointSize: 100 }, brindle: { confirmations: [3, 4, 8], checkpointSize: 64 } }
const RAISED_CAP = 3_000_000_000

let links

export default {
  async before(stage) {
    const { network, record } = stage
    Object.assign(record, { settings: SETTINGS, raisedCap: RAISED_CAP, governance: [], attempts: [], races: [] })
    await hearAlerts(stage)
    const { tell } = await startProxies(LEDGERS.map((ledger) => ['distant', network.named(`signer-1/${ledger}`).rpc, ONE_WAY_MS]))
    links = async () => Object.values(await tell({}))
    await network.reconfigure(network.named('signer-1'), through(await links()))
    await network.ready(network.named('signer-1'))
  },

  async during(stage) {
    const { network, record, users, faults } = stage
    await users.pay('ashgrove', users.wallets[0], 999, users.commander.address)
    await fundContestants(stage)
    await Promise.all(LEDGERS.map((ledger) => users.pay(ledger, users.wallets[0], 30_000)))
    const governing = new AbortController()
    const asking = network.matching(/^api-/).map((api) => repeat(governing.signal, 500, () => askGovernance(api, record)))
    await cancelChanges(stage)
    const races = LEDGERS.map((ledger) => race(stage, ledger, governing.signal))
    const contested = contest(stage, governing.signal).catch((error) => record.troubles.push(error.stack))
    for (const outages of [
      [
        ['kill', 'coordinator-1', 6],
        ['wipe', 'signer-4', 3],
        ['wipe', 'api-1', 3],
      ],
      [
        ['wipe', 'monitor', 3],
        ['kill', 'signer-2', 6],
        ['freeze', 'signer-3/ashgrove', 6],
      ],
    ])
      await Promise.all([faults.background(outages), ...LEDGERS.map((ledger) => changeSettings(network, ledger))])
    governing.abort()
    await Promise.all([...asking, ...races])

    await faults.strike('kill', 'signer-4 signer-5', () => Promise.all(LEDGERS.map((ledger) => users.flood(ledger))).then(() => seconds(40)))
    await contested
    users.whalesUntil = 0
    await faults.strike('kill', 'coordinator-1 coordinator-2', 75)
    await seconds(10)
    record.distant = await links()
  },
}

async function askGovernance({ name, url }, record) {
  const { result, ...times } = await timed(() => http(`${url}/v1/governance`))
  if (result) record.governance.push({ by: name, ...times, ...byLedger((ledger) => result[ledger]) })
}

/** The admin's key schedules a raise of both caps. It could be made once the timelock has passed, and then the guardian cancels it. */
async function cancelChanges({ network, record }) {
  const attempt = async (ledger, cancelled) => {
    const [node, to] = [network.named(`monitor/${ledger}`), network.ledgers[ledger].inbox]
    const { limits } = await view(node, to, 'allowance')
    const data = encodeFunctionData({ abi, functionName: 'setCaps', args: [{ ...limits, daily: RAISED_CAP * UNIT }] })
    const { error } = await timed(() => rpc(node, 'eth_call', { from: network.holder('admin', ledger), to, data }, 'latest'))
    record.attempts.push({ ledger, cancelled, error })
  }
  await network.asAdmin('caps', '--daily', RAISED_CAP)
  await seconds(10)
  for (const ledger of LEDGERS) await attempt(ledger, false)
  await network.tryAs('guardian', ['cancel-all'])
  for (const ledger of LEDGERS) await attempt(ledger, true)
}

/** Runs the admin's commands until the ledger has the settings, as docs/admin.md says to after a reorg. */
function changeSettings(network, ledger) {
  const { confirmations, checkpointSize } = SETTINGS[ledger]
  return eventually(`the new settings of ${ledger}`, async () => {
    await seconds(3)
    await network.tryAdmin('confirmations', confirmations.join(), '--only', ledger)
    await network.tryAdmin('checkpoint-size', checkpointSize, '--only', ledger)
    const status = await statusOf(network.named(`monitor/${ledger}`), network.ledgers[ledger])
    return status.checkpointSize === checkpointSize && status.confirmations.current.join() === confirmations.join()
  })
}

/** Sends each order in three ways at once, each through nodes of its own. Afterwards it sends each again, in case a reorg dropped it. */
async function race({ network, record, users }, ledger, signal) {
  const [account, sponsor] = [users.commander, network.account('attacker')]
  const client = () => createTrestle({ deployment: network.listed, oneNode: true, ...byLedger((each) => transport(pick(network.nodes(each)).rpc)) })
  const [make, verb] = ledger === 'ashgrove' ? [deposit, 'deposit'] : [burn, 'burn']
  const briefly = () => AbortSignal.timeout(15_000)
  const ways = {
    single: async (_, { to, amount, reference }) => {
      const { code, json, stderr } = await network.trestle([verb, amount, '--to', to, '--ref', reference], 15_000)
      return code === 0 ? { tx: json.source.hash } : Promise.reject(new Error(`exit ${code}: ${stderr}`))
    },
    gasless: async (order) =>
      submit(client(), { account: sponsor, authorization: await authorize(client(), { account, order, signal: briefly() }), signal: briefly() }),
    batched: (order) => sendBatch(client(), { account, orders: [order], signal: briefly() }),
  }
  const run = async (way, { amount, recipient }) => {
    const terms = { to: recipient, amount: formatUnits(BigInt(amount), 6), reference: `order-${amount}` }
    const { result, ...rest } = await timed(() => ways[way](make(terms), terms))
    record.races.push({ ledger, way, amount, ...rest, tx: plain(result?.tx) })
    return result
  }
  await eventually(
    'tokens to burn',
    async () => (await view(network.named('monitor/brindle'), network.ledgers.brindle.token, 'balanceOf', [account.address])) > 0,
  )
  const orders = []
  await repeat(signal, 0, async () => {
    orders.push(users.order(ledger, account, 'raced', 1, pick(users.recipients)))
    await Promise.all(Object.keys(ways).map((way) => seconds(Math.random()).then(() => run(way, orders.at(-1)))))
  })
  for (const order of orders) await eventually('a raced order to be paid', () => run(pick(Object.keys(ways)), order))
}
