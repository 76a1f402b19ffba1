// Makes one attempt at a payment, by a transaction of the wallet's or through a sponsor.
import { authorize, CannotTellError, maxBlock, RefusedError, type Sent, send, submit } from '@trestle/sdk'
import { type Site, seen } from '../data.ts'
import { type Attempt, dropAttempt, saveAttempt } from './drafts.ts'
import type { Charge } from './fee.ts'
import type { Sender } from './funds.ts'
import { lookUpAttempt } from './settle.ts'
import { haveSponsored } from './sponsor.ts'

export type Payment = {
  site: Site
  sender: Sender
  attempt: Attempt
  /** What the form has shown that a sponsor takes. */
  charge: Charge
  signal: AbortSignal
  report(step: string): void
}
export type Carried = Pick<Sent, 'tx' | 'repeat'>

export async function payWithGas({ sender: { trestle, address }, attempt, signal, report }: Payment): Promise<Carried> {
  saveAttempt(attempt)
  report('Sign in your wallet…')
  let isAuthorized = false
  const onAuthorized = ({ validBefore }: { validBefore: number }): void => {
    isAuthorized = true
    saveAttempt(Object.assign(attempt, { validBefore }))
    report('Confirm in your wallet, then wait for a block…')
  }
  try {
    return record(attempt, await send(trestle, { account: address, order: attempt.order, onAuthorized, signal, ...seen }))
  } catch (error) {
    if (error instanceof RefusedError || !isAuthorized) dropAttempt(attempt) // It sent nothing. Earlier attempts stay.
    throw error
  }
}

export async function payWithoutGas({
  site,
  sender: { trestle, address },
  attempt,
  charge,
  signal,
  report,
}: Payment): Promise<Carried> {
  saveAttempt(attempt)
  report(attempt.order.direction === 'deposits' ? 'Sign twice in your wallet…' : 'Sign in your wallet…')
  const order = { ...attempt.order, ...charge }
  const authorization = await authorize(trestle, { account: address, order, signal, ...seen }).catch((error) => {
    dropAttempt(attempt)
    throw error
  })
  // Nothing is signed for an order that is paid, and then `submit` only finds its transaction.
  if (authorization.validBefore === 0)
    return record(attempt, await submit(trestle, { account: address, authorization, signal, ...seen }))

  // SECURITY: whoever has the signature can use it until it expires, whatever the gateway answers. So from here on no refusal
  // removes the attempt. Any retry, with or without gas, then has the same reference.
  saveAttempt(Object.assign(attempt, { validBefore: authorization.validBefore }))
  report('Waiting for the sponsor to send it…')
  const tx = await haveSponsored(site, attempt, authorization, signal)
  saveAttempt({ ...attempt, tx })
  return { tx, repeat: false }
}

/** A wallet's node is not believed about old blocks, so the API names the transaction of a payment that was made long ago. */
export async function paidBefore(attempt: Attempt, error: unknown): Promise<Carried> {
  const found = error instanceof CannotTellError ? await lookUpAttempt(attempt).catch(() => undefined) : undefined
  const { have = 0, need = 0 } = found?.ours?.source.confirmations ?? {}
  if (!found?.ours || !(found.ours.final || (!found.asOf.behind && have >= need))) throw error
  const tx = found.ours.source.hash
  saveAttempt({ ...attempt, tx })
  return { tx, repeat: true }
}

function record(attempt: Attempt, { tx, repeat, minBlock, otherBridge }: Sent): Carried {
  if (otherBridge)
    throw new RefusedError(`This payment was made in ${tx}, through the bridge at ${otherBridge}. Follow it there.`)
  seen.minBlock = maxBlock(seen.minBlock, minBlock)
  saveAttempt({ ...attempt, tx })
  return { tx, repeat }
}
