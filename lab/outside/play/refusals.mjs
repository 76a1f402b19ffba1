// Requests that docs/gateway.md says are refused. Each has an amount of its own, so the judge would see it paid.
import { createHash, randomUUID } from 'node:crypto'
import { dollars } from './company.mjs'
import { note } from './drills.mjs'
import { stranger } from './users.mjs'
import { UNIT } from './wire.mjs'

const SECRETS = { reader: randomUUID(), limited: randomUUID() }
const [MAX_AMOUNT, DAILY_AMOUNT] = [50, 215]

const apiKey = (name, rest) => `[[api_key]]\nname = "${name}"\nsha256 = "${createHash('sha256').update(SECRETS[name]).digest('hex')}"\n${rest}\n`
export const API_KEYS = [
  apiKey('reader', 'scopes = ["read"]'),
  apiKey('limited', `scopes = ["pay"]\nmax_amount = "${MAX_AMOUNT}"\ndaily_amount = "${DAILY_AMOUNT}"`),
].join('\n')

export async function tryRefusals(stage, company, float) {
  const { gateway } = company
  const payment = (units, form = 'treasury') => company.payment('ashgrove', form, units, stranger(), { fate: 'mistaken' })
  const body = (...args) => gateway.bodyOf(payment(...args))
  const signed = async (lasts) => gateway.bodyOf((await company.signed('ashgrove', 5, { lasts, fate: 'mistaken' })).order)
  const { order } = await signed(600)
  for (const [what, promised, request] of [
    ['an unknown API key', '401 unauthorized', { body: body(5), token: randomUUID() }],
    ['a payment by a key that may only read', '403 forbidden', { body: body(5), token: SECRETS.reader }],
    ['an order by a key that may only pay', '403 forbidden', { body: await signed(600), token: SECRETS.limited }],
    ['a payment over `max_amount`', '403 limit_exceeded', { body: body(MAX_AMOUNT), token: SECRETS.limited }],
    ['a request with no idempotency key', '400 invalid_request', { body: body(5), key: undefined }],
    ['an amount that is a number', '400 invalid_request', { body: { ...body(5), amount: 5 } }],
    ['a seventh decimal', '400 invalid_request', { body: { ...body(5), amount: '5.0000001' } }],
    ['a wrong checksum', '400 invalid_request', { body: { ...body(5), recipient: '0x5AAeb6053F3E94C9b9A09f33669435E7Ef1BeAed' } }],
    ['an unknown field', '400 invalid_request', { body: { ...body(5), sped: 'instant' } }],
    ['a repeated field', '400 invalid_request', { body: JSON.stringify(body(5)).replace('{', '{"amount":"6",') }],
    ['a body over 32 KiB', '413 too_large', { body: JSON.stringify(body(5)) + ' '.repeat(32_768) }],
    ['an instant payment above the float', '400 invalid_request', { body: body(float, 'instant') }],
    ['an order whose amount was changed', '400 invalid_signature', { body: { order: { ...order, amount: dollars(6 * UNIT) } } }],
    ['an order that has expired', '400 order_expired', { body: await signed(-60) }],
    ['an order that lasts over a day', '400 invalid_request', { body: await signed(25 * 3600) }],
  ]) {
    const { status, code, error } = await gateway.insist('mistake', 'payments', { key: randomUUID(), ...request })
    note(stage, `the gateway refuses ${what}`, promised, `${status} ${code}`, error)
  }

  // Ten of these fit the limit, whatever their millionths. A second day would start it again.
  const [orders, day] = [Array.from({ length: 30 }, () => payment(20)), new Date().getUTCDate()]
  const replies = await Promise.all(
    orders.map((each) => gateway.insist('mistake', 'payments', { body: gateway.bodyOf(each), key: each.key, token: SECRETS.limited })),
  )
  const taken = orders.filter((_, i) => replies[i].status === 200)
  if (day === new Date().getUTCDate()) note(stage, 'a daily limit is exact across replicas', 10, taken.length)
  const again = await gateway.insist('mistake', 'payments', { body: gateway.bodyOf(taken[0]), key: taken[0].key, token: SECRETS.limited })
  note(stage, 'a spent limit does not refuse a key that is stored', 200, again.status, again.error)
  await gateway.createMany(taken.map((each) => Object.assign(each, { fate: undefined })))
}
