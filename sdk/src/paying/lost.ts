// SECURITY: a reorg that is deeper than a lane waits frees the reference of a payment that has arrived. The destination never had
// the reference, but it has the delivery, which its repair has rewound. An order that is like it may be that payment.
import { isAddressEqual, zeroAddress } from 'viem'
import { toUnits } from '../model/amount.ts'
import { CannotTellError, describe, MayHaveArrivedError, RefusedError } from '../model/errors.ts'
import { checkCurrent, refuseWith } from '../reading/head.ts'
import { keyOf, rewoundSince, timeOf, type View } from '../reading/rewound.ts'
import type { Subject } from './paid.ts'

const mostNamed = 10
/** The milliseconds by which the clock that gave a newSince may be ahead. */
const clockSkew = 5 * 60_000

/** Refuses orders that may have been paid before a repair. It reads nothing on a bridge that has had none. */
export async function admitAfterRepairs({ from, orders }: Subject, source: View, destination?: View): Promise<void> {
  if (destination && source.status.epoch > destination.status.epoch) checkCurrent(destination.head, 'What a repair has found')
  const view = destination ?? source // Both ends are repaired together.
  // SECURITY: a time in the future would also lift the doubt from repairs that follow this very attempt.
  const latest = Math.max(Date.now(), 1000 * Number(view.head.timestamp)) + clockSkew
  for (const { newSince } of orders) {
    if (newSince === undefined || Date.parse(newSince) <= latest) continue
    throw new RefusedError(`The newSince ${newSince} is in the future. Give a time before which the payment was not sent.`)
  }
  if (view.status.epoch === 0n) return
  const repairedAt = await timeOf(view, view.status.repairedAt)
  const after = new Date(repairedAt + 1000).toISOString().replace('.000', '')
  for (const { to, amount, newSince } of orders) {
    const since = newSince === undefined ? 0 : Date.parse(newSince)
    if (since > repairedAt) continue
    if (!destination) {
      const reason =
        'The bridge has been repaired, and only a transport for the destination can show whether this payment arrived before.'
      refuseWith(view.head, new MayHaveArrivedError(reason, after))
    }
    const repairs = await rewoundSince(destination, since).catch((error) => {
      const advice = `If the payment is new, give it the newSince ${after}.`
      throw new CannotTellError(`It is not known what arrived before the bridge's repair. ${describe(error)} ${advice}`)
    })
    const alike = repairs.flatMap((rewound) => rewound.get(keyOf(to, toUnits(amount))) ?? [])
    const txs = alike.filter(({ sender }) => sender === zeroAddress || isAddressEqual(sender, from)).map(({ tx }) => tx)
    if (txs.length > 0) {
      const [named, what] = [txs.slice(0, mostNamed).join(', '), txs.length > 1 ? `${txs.length} transfers` : 'a transfer']
      const reason = `The bridge carried out ${what} of ${amount} to ${to}, whose reference a deep reorg may have erased. See ${named}.`
      refuseWith(view.head, new MayHaveArrivedError(reason, after))
    }
  }
}
