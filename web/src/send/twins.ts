// The form's question whether a payment is meant to repeat an equal one.
import { useState } from 'preact/hooks'
import { type Attempt, payTheSame, twinOf } from './drafts.ts'

type Order = Attempt['order']

export type Twins = {
  /** The earlier payment that the visitor is being asked about. */
  shown?: Attempt
  /** Whether an attempt must wait for the visitor's answer. If so, it asks. */
  stop(attempt: Attempt): boolean
  /** Takes the answer that the order in the form is a payment of its own. */
  separate(): void
}

/** SECURITY: a question stands until it is answered, whatever becomes of the earlier payment, and an answer is for one order. */
export function useTwins(order: Order): Twins {
  const [asked, setAsked] = useState<Attempt[]>([])
  const [answered, setAnswered] = useState<Order>()
  const isAlike = (other: Order): boolean => !!order.amount && !!order.to && payTheSame(other, order)
  const isSame = (other?: Order): boolean => other?.reference === order.reference && isAlike(other)
  const isSettled = isSame(answered) || asked.some((twin) => isSame(twin.order))
  const shown = isSettled ? undefined : asked.find((twin) => isAlike(twin.order))
  function stop(attempt: Attempt): boolean {
    const twin = isSame(answered) ? undefined : (shown ?? twinOf(attempt))
    if (twin && !shown) setAsked([twin, ...asked.filter((each) => !isSame(each.order))])
    return twin !== undefined
  }
  return { shown, stop, separate: () => setAnswered(order) }
}
