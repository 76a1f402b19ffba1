import { encodeFunctionData, type Hex } from 'viem'
import { type Deployment, sourceOf, type Trestle } from '../client.ts'
import { StaleAuthorizationError } from '../errors.ts'
import { minterAbi, vaultAbi } from '../generated/abi.ts'
import { refuse } from '../head.ts'
import { checkChain } from '../ledger.ts'
import { type SenderOptions, sendOnce } from '../once.ts'
import { asBurn, asDeposit, validate } from '../order.ts'
import { PaymentLookup, type Sent } from '../paid.ts'
import type { Authorization } from './authorize.ts'

export type SubmitParameters = SenderOptions & { authorization: Authorization }

/** Sends an order that somebody else has signed, and pays its gas and its fee from this account. It is idempotent. */
export async function submit(trestle: Trestle, { authorization, ...payer }: SubmitParameters): Promise<Sent> {
  const { order, from, batches } = authorization
  validate(trestle.deployment, order)
  const lookup = new PaymentLookup(sourceOf(trestle, order.direction), from, [order])
  await checkChain(lookup.source)
  return sendOnce(trestle, { ...payer, isSponsored: true }, lookup, async (head) => {
    if (batches !== lookup.history.batches) refuse(head, new StaleAuthorizationError())
    return calldata(trestle.deployment, authorization)
  })
}

export function calldata(deployment: Deployment, authorization: Authorization): Hex {
  const { order, from, validBefore, batches, signature, tokenSignature = '0x' } = authorization
  const signed = { owner: from, validBefore: BigInt(validBefore), batches, signature }
  return order.direction === 'deposits'
    ? encodeFunctionData({ abi: vaultAbi, functionName: 'depositFor', args: [asDeposit(order), signed, tokenSignature] })
    : encodeFunctionData({ abi: minterAbi, functionName: 'burnFor', args: [asBurn(deployment, order), signed] })
}
