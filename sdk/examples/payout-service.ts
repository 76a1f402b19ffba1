// A payout service: it has a gateway pay each payout in a file, and exits when all have ended. Kill it whenever you like.
//
//   TRESTLE_API_KEY=... npx tsx payout-service.ts payouts.json https://pay.example.com
//
// It holds no account's key and keeps no records. The gateway deals with nonces, fees and reorgs.
import { createHash } from 'node:crypto'
import { readFileSync } from 'node:fs'
import { Gateway, type Payment, type PaymentRequest } from '@trestle/sdk'

type Payout = Pick<Payment, 'direction' | 'recipient' | 'amount'> & { reference: string }

const [payoutsFile = 'payouts.json', ...urls] = process.argv.slice(2)
const payouts: Payout[] = JSON.parse(readFileSync(payoutsFile, 'utf8'))
const gateway = new Gateway({ urls, apiKey: process.env.TRESTLE_API_KEY ?? '' })

function requestOf({ direction, recipient, amount, reference }: Payout): PaymentRequest {
  if (!reference) throw new Error(`The payout of ${amount} to ${recipient} has no reference.`)
  // A restart finds the payment by this key. The ledger_reference stops a second payment under any other.
  const key = createHash('sha256').update(`payout ${direction} ${reference}`).digest('hex')
  return { idempotency_key: key, ledger_reference: reference, direction, recipient, amount, reference }
}

function report(reference: string | undefined, state: string, detail = ''): void {
  console.log(`${reference}: ${state}: ${detail}`)
  if (state !== 'succeeded') process.exitCode = 1 // It needs a person. A refund uses up the reference too.
}

const results = await gateway.createMany(payouts.map(requestOf))
console.log(`The gateway has ${results.filter(({ payment }) => payment).length} of ${payouts.length} payouts.`)
for (const [i, { payment, error }] of results.entries()) {
  if (payment) {
    const { status, reason, source } = await gateway.wait(payment.id, { until: ['owed'] })
    report(payment.reference, status, reason?.message ?? source?.hash)
  } else {
    report(payouts[i]?.reference, 'refused', error?.message) // Its key stays refused, so give it a new reference.
  }
}
