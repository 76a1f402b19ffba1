// Payments come again in other guises: at the other speed, under a key in quotes, by the public route or a stranger after a cancellation, as
// retyped or renumbered rows of a payroll, after a backup was copied over a crashed database, and after the retention. The dollar is paused briefly.
import { copyFileSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { eventually, pick } from '../play/ask.mjs'
import { Company, dollars } from '../play/company.mjs'
import { expectExit, note } from '../play/drills.mjs'
import { seconds } from '../play/faults.mjs'
import { recoverGateway } from '../play/gateway-recovery.mjs'
import { Payroll } from '../play/payrolls.mjs'
import { Sdk } from '../play/sdk.mjs'
import { stranger } from '../play/users.mjs'

let company

const due = (isDue, order) => Object.assign(order, { isDue })
const payment = (isDue, form = 'treasury', fields = {}) => due(isDue, company.payment('ashgrove', form, 5, stranger(), fields))
const signed = async (isDue, ledger, terms) => due(isDue, (await company.signed(ledger, 5, { to: stranger(), ...terms })).order)

function reach(status, ...orders) {
  const haveReached = () => orders.every(({ amount }) => company.gateway.statuses.get(amount) === status)
  return eventually(`${orders.map(({ key }) => key)} to be ${status}`, haveReached, 150)
}

async function atBothSpeeds(stage, viaGateway) {
  const [{ gateway }, fields] = [company, { ledger_reference: 'at either speed' }]
  const [instant, first] = [payment(false, 'instant', fields), payment(true, 'treasury', fields)]
  note(stage, 'an instant payment takes no `ledger_reference`', 'invalid_request', (await gateway.create(instant)).code)
  await gateway.create(first)
  const refused = payment(false, 'treasury', fields)
  note(stage, 'a reference is not taken again', 'reference_in_use', (await gateway.create(refused)).code)
  await reach('succeeded', first)
  const payroll = new Payroll(stage, 'paid', 'ashgrove', company.treasury, viaGateway)
  await expectExit(stage, 'a payroll finds it paid', 0, /paid/, payroll.finish({ rows: [{ ...first, text: fields.ledger_reference }] }))

  const isPruned = async () => (await gateway.ask('get', `payments/${gateway.ids.get(first.amount)}`)).code === 'payment_pruned'
  await eventually('the retention to pass', () => seconds(1).then(isPruned), 240)
  note(stage, 'a repeat after the retention gets its end', 'succeeded', (await gateway.create(first)).json.status)
  note(stage, 'a refused key stays refused after the retention', 'reference_in_use', (await gateway.create(refused)).code)
  await gateway.create(payment(false, 'treasury', fields))
}

async function inQuotes(stage) {
  const [{ gateway }, order] = [company, payment(true)]
  const { json } = await gateway.create({ ...order, key: `"${order.key}"` })
  await gateway.createMany([order])
  note(stage, 'a key in quotes is the same key', json.id, gateway.ids.get(order.amount))
}

async function byThePublicRoute(stage) {
  const [{ gateway }, order] = [company, await signed(false, 'brindle', { fate: 'withdrawn', lasts: 45 })]
  await gateway.create(order).then(() => gateway.cancel(order))
  const { status, error } = await gateway.insist('public', 'public-orders', { body: gateway.bodyOf(order).order, origin: 'http://localhost:8080' })
  note(stage, 'the public route refuses a cancelled order', 409, status, error)
  await reach('cancelled', order)
}

async function byAStranger({ network, sender, users }, fate) {
  const [{ gateway }, { order, args }] = [company, await company.signed('brindle', 5, { to: stranger(), fate })]
  await gateway.create(due(true, order))
  if (fate === 'withdrawn') await gateway.cancel(order)
  await seconds(20).then(() => gateway.lookUp(order))
  const submit = () =>
    sender.call('brindle', pick(users.wallets), network.ledgers.brindle.bridge, 'burnFor', args, { amounts: [order.amount], ifDropped: submit })
  await submit()
  await reach('succeeded', order)
}

async function throughAPausedDollar({ network, sender, users }) {
  const issue = (name) => sender.call('ashgrove', users.issuer, network.ledgers.ashgrove.token, name, [])
  const orders = [payment(true), await signed(true, 'ashgrove')]
  await issue('pause')
  await seconds(2).then(() => company.gateway.createMany(orders))
  await seconds(6).then(() => issue('unpause'))
  await reach('succeeded', ...orders)
  await users.submitAgain()
}

async function retyped(stage, wallet) {
  const payroll = new Payroll(stage, 'retyped', 'ashgrove', wallet, ['--config', stage.network.clientFile({}, wallet.keystore)])
  const [[paid], unpaid] = [payroll.draft(1), payroll.draft(3, { isDue: false })]
  const expect = (rule, code, words, rows) => expectExit(stage, `\`pay\` ${rule}`, code, words, payroll.finish({ rows, as: 'noted' }))
  await expect('pays an invoice', 0, /paid/, [{ ...paid, text: 'INV-1001' }])
  await expect('refuses it without its hyphen', 2, /row 2/, [{ ...paid, text: 'INV1001' }])
  await expect('knows it beside a variation selector', 0, /paid/, [{ ...paid, text: 'INV\ufe0f-1001' }])
  await expect('refuses an amount that spills into a note', 2, /row 2/, [{ ...unpaid[0], written: '2,500.00' }])
  const withDittos = unpaid.map((row, i) => ({ ...row, written: i ? '7.00,"' : '7.00,May' }))
  await expect('refuses ditto marks', 2, /ditto/, withDittos)
}

/** The screening hook holds the first row until it is cancelled. */
async function renumbered(stage, viaGateway) {
  const [{ gateway }, payroll] = [company, new Payroll(stage, 'renumbered', 'ashgrove', company.treasury, viaGateway)]
  const [held, paid, inserted] = [payment(false, 'treasury', { fate: 'withdrawn' }), payment(true), payment(false)]
  const run = (rows, signal) => payroll.finish({ rows: rows.map((row, i) => ({ ...row, text: `wage ${i + 1}` })), signal })
  const find = async () => (await gateway.ask('find', 'payments?reference=wage+1')).json?.payments?.[0]?.id
  const stopping = new AbortController()
  const stopped = run([held], stopping.signal)
  gateway.ids.set(held.amount, await eventually('the row to be queued', find).finally(() => stopping.abort()))
  await stopped
  await expectExit(stage, 'a queued row is not paid under another number', 2, /row \d/, run([inserted, held]))
  await expectExit(
    stage,
    "`cancel` does not claim to stop a gateway's row",
    3,
    /may still pay/,
    stage.network.run(['cancel', 'deposit', '--ref', 'wage 1'], 120_000),
  )
  const cancelling = reach('sent', paid).then(() => gateway.cancel(held))
  await Promise.all([cancelling, expectExit(stage, 'a row that is cancelled during a second run has failed', 3, /failed/, run([held, paid]))])
  await expectExit(stage, "a paid row is not paid under a deleted row's number", 2, /row \d/, run([paid]))
}

async function toAContract({ network, record, users }) {
  const order = due(false, users.order('ashgrove', users.commander, 'by the SDK', 5, network.ledgers.brindle.references))
  await new Sdk(network, record, network.named('api-1')).send(users.commander, 'ashgrove', {
    to: order.recipient,
    amount: dollars(order.amount),
    reference: 'astray',
  })
}

/** The backup has an order that is paid later, and a payment that is cancelled later. The crashed database's log stays beside it. */
async function overACrashedDatabase(stage) {
  const [{ network, record, faults }, { gateway }] = [stage, company]
  const [database, backup, config] = ['data/gateway.db', 'backup.db', 'config.toml'].map((name) => join(network.named('gateway-1').dir, name))
  const [held, withdrawn] = [await signed(true, 'brindle', { fate: 'held' }), payment(false, 'treasury', { fate: 'withdrawn' })]
  await gateway.createMany([held, withdrawn])
  await expectExit(stage, 'a running gateway is backed up', 0, /^/, network.run(['gateway', 'backup', backup, '--config', config]))
  const orders = [held, ...Array.from({ length: 20 }, (_, i) => payment(true, i % 2 ? 'instant' : 'treasury'))]
  await Promise.all([gateway.createMany(orders), gateway.cancel(withdrawn)])
  await reach('succeeded', ...orders)
  await faults.strike('kill', 'gateway-1', () => {
    copyFileSync(backup, database)
    record.losses.push({ at: Date.now() })
    for (const { amount } of orders) gateway.statuses.delete(amount)
    return recoverGateway(stage, company)
  })
  await gateway.createMany(orders)
  await reach('succeeded', ...orders)
}

export default {
  rate: 5,
  scenario: 'duration = "1m"\n\n[gateway]\nfloat = 1000\ndatabase = "sqlite"\n',

  async before(stage) {
    await stage.network.reconfigure(stage.network.named('gateway-1'), (toml) => `retention = "1m"\n${toml.replace(/^retention = .*\n/m, '')}`)
    company = await Company.open(stage, { customers: 10 })
  },

  funding: () => company.fundCustomers(() => 999),

  async during(stage) {
    const { network, users, faults, errands } = stage
    const apiKey = join(network.dir, 'api.key')
    writeFileSync(apiKey, `${network.api_key}\n`, { mode: 0o600 })
    const viaGateway = ['--gateway', network.named('gateway-1').url, '--api-key-file', apiKey]
    await seconds(6)
    await Promise.all([faults.reorg('ashgrove', { depth: 5, drop_share: 1 }), faults.reorg('brindle', { depth: 2, drop_share: 1 })])
    await users.sendEveryKind()
    const scenes = [
      atBothSpeeds(stage, viaGateway),
      inQuotes(stage),
      byThePublicRoute(stage),
      ...['withdrawn', 'denied'].map((fate) => byAStranger(stage, fate)),
      retyped(stage, errands.wallets[0]),
      toAContract(stage).then(() => renumbered(stage, viaGateway)),
      faults.background([['kill', 'coordinator-1', 5]]).then(() => throughAPausedDollar(stage)),
    ]
    for (const scene of scenes) company.meanwhile(scene)
    await company.finish()
    users.largeShare = 0
    await overACrashedDatabase(stage)
  },
}
