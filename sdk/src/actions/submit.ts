import { sourceOf, type Trestle } from '../client.ts'
import { type Authorization, callOf, refuseIfForgedAs, refuseIfStale, validateAuthorization } from '../paying/authorization.ts'
import { type SenderOptions, sendOnce } from '../paying/once.ts'
import { PaymentLookup, type Sent } from '../paying/paid.ts'
import { forSigned } from '../paying/routes.ts'
import { checkChain, repairMarkOf } from '../reading/ledger.ts'
import { addressOf } from '../transactions/account.ts'
import { sending } from './abortable.ts'
import { type Outcome, submitBatch } from './submit-batch.ts'

export type SubmitParameters = SenderOptions & { authorization: Authorization }

/** Sends an order that somebody else has signed, and pays its gas and its fee from this account. It is idempotent. */
export const submit = sending(async (trestle: Trestle, { authorization, ...payer }: SubmitParameters): Promise<Sent> => {
  validateAuthorization(trestle.deployment, authorization)
  if (authorization.form === 'packed') {
    const [{ sent, error }] = (await submitBatch(trestle, { authorizations: [authorization], ...payer })) as [Outcome]
    if (error) throw error
    return sent
  }
  const { order, from } = authorization
  const lookup = new PaymentLookup(sourceOf(trestle, order.direction), from, [order])
  await checkChain(lookup.source)
  return sendOnce(forSigned(trestle), { ...payer, isSponsored: true }, lookup, async ({ head, endpoint }) => {
    refuseIfStale(authorization, endpoint, await repairMarkOf(lookup.source, head), head)
    await refuseIfForgedAs(addressOf(payer.account), trestle.deployment, authorization)
    return callOf(trestle.deployment, authorization)
  })
})
