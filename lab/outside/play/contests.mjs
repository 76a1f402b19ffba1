// Senders who use the SDK against themselves. A cancellation races a sponsor, two orders race under one reference, and many batches are in flight at once.
import { authorize, burn, cancel, createTrestle, deposit, send, sendBatch, submitBatch } from '@trestle/sdk'
import { formatUnits, keccak256, maxUint256, toHex, http as transport } from 'viem'
import { eventually, pick, repeat, timed } from './ask.mjs'
import { seconds } from './faults.mjs'
import { askReference } from './questions.mjs'
import { byLedger, DIRECTION, LEDGERS, numbered, plain } from './wire.mjs'

/** Fewer than a window holds, so that no number expires. */
const MOST_CONTESTS = 60
const [BATCHES_AT_ONCE, BATCH] = [8, 4]
/** A refusal waits for the deepest lane. */
const patiently = () => AbortSignal.timeout(90_000)
const isSettled = ({ result, refusal }) => Boolean(result || /Conflict|Cancelled/.test(refusal))

export async function fundContestants({ network, sender, users, errands }) {
  const { bridge, token } = network.ledgers.ashgrove
  for (const wallet of errands.wallets.slice(0, 2)) {
    await sender.call('ashgrove', wallet, token, 'approve', [bridge, maxUint256])
    await users.pay('ashgrove', users.wallets[0], 999, wallet.address)
  }
}

/** Plays until `signal` aborts. Each order is then sent again until it is paid or refused for good, in case a reorg dropped it. */
export async function contest(stage, signal) {
  const { network, record } = stage
  Object.assign(record, { contests: [], references: [] })
  const client = createTrestle({ deployment: network.listed, ...byLedger((ledger) => network.validators(ledger).map(({ rpc }) => transport(rpc))) })
  const rounds = async (play, ledger, pause) => {
    const played = []
    await repeat(signal, pause, () => played.length < MOST_CONTESTS && played.push(play(stage, client, ledger, played.length + 1)))
    await Promise.all((await Promise.all(played)).flat().map((again) => eventually('a contested order to be settled', again)))
  }
  const ask = () => record.contests.length && askReference(pick(network.matching(/^api-/)), record, pick(record.contests.slice(pick([-4, 0]))))
  await Promise.all([repeat(signal, 500, ask), ...LEDGERS.flatMap((ledger) => [rounds(dispute, ledger, 3000), rounds(sendBatches, ledger, 6000)])])
}

const orderOf = ({ ledger, recipient, amount }, name) =>
  (ledger === 'ashgrove' ? deposit : burn)({ to: recipient, amount: formatUnits(BigInt(amount), 6), ...name })

/** A sponsor submits a signed order, while its owner cancels the reference or pays another order under it. */
async function dispute({ record, users, errands }, client, ledger, number) {
  const [account, , sponsor] = errands.wallets
  const [reference, ref] = pick([
    [`contest ${number}`, keccak256(toHex(`contest ${number}`))],
    ledger === 'brindle' ? [{ series: 'window', number }, numbered('0x', number)] : [{ series: 'contest', number }, numbered(toHex('contest'), number)],
  ])
  const noted = { ledger, owner: account.address.toLowerCase(), ref, attempts: [] }
  record.contests.push(noted)
  const attempt = (about, act) => async () => {
    const { result: outcome, ...times } = await timed(() =>
      act().then(
        (result) => ({ result: plain(result) }),
        (error) => ({ refusal: error.name, error: error.message }),
      ),
    )
    noted.attempts.push({ ...about, ...times, ...outcome })
    return isSettled(outcome)
  }
  const paying = (pay) => {
    const order = users.order(ledger, account, 'contested', 1, pick(users.recipients))
    return attempt({ amount: order.amount }, () => pay(orderOf(order, reference.series ? { numbered: reference } : { reference })))
  }
  const sponsored = paying(async (order) => {
    const authorizations = [await authorize(client, { account, order, signal: patiently() })]
    const [{ sent, error }] = await submitBatch(client, { account: sponsor, authorizations, signal: patiently() })
    return sent ?? Promise.reject(error)
  })
  const rival =
    number % 2
      ? paying((order) => send(client, { account, order, signal: patiently() }))
      : attempt({ cancels: true }, () => cancel(client, { account, direction: DIRECTION[ledger], references: [reference], signal: patiently() }))
  // A cancellation takes fewer round trips, so on a busy machine it wins every race. One in four therefore comes second.
  if (number % 8) await Promise.all([sponsored, rival].map((act) => seconds(Math.random()).then(act)))
  else await sponsored().then(rival)
  return [sponsored, rival]
}

/** One series, in batches that leave in any order. */
function sendBatches({ record, users, errands }, client, ledger, round) {
  const account = errands.wallets[1]
  const batches = Array.from({ length: BATCHES_AT_ONCE }, async (_, batch) => {
    const noted = Array.from({ length: BATCH }, () => users.order(ledger, account, 'raced', 1, pick(users.recipients)))
    const orders = noted.map((order, i) => orderOf(order, { numbered: { series: 'payroll', number: (round * BATCHES_AT_ONCE + batch) * BATCH + i } }))
    const amounts = noted.map(({ amount }) => amount)
    record.batches.push(amounts)
    const attempt = async () => {
      const { result, ...rest } = await timed(() => sendBatch(client, { account, orders, signal: patiently() }))
      record.races.push(...amounts.map((amount) => ({ ledger, way: 'one of many batches', amount, ...rest, tx: plain(result?.tx) })))
      return result
    }
    await seconds(Math.random()).then(attempt)
    return attempt
  })
  return Promise.all(batches)
}
