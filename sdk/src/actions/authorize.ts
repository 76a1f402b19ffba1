import { type Address, type Hex, hashTypedData, toHex } from 'viem'
import { sourceOf, type Trestle } from '../client.ts'
import { fromUnits } from '../model/amount.ts'
import type { ReadOptions } from '../model/blocks.ts'
import { UnconfirmedError } from '../model/errors.ts'
import { type Order, totalOf, validate } from '../model/order.ts'
import { isFull, lastChainOf } from '../model/terms.ts'
import { admit } from '../paying/admit.ts'
import { type Authorization, suitsPacking, typedOrder } from '../paying/authorization.ts'
import { fundsOf, needsAllowance } from '../paying/funds.ts'
import { resultOf } from '../paying/instant.ts'
import { admitOnward } from '../paying/onward.ts'
import { admitContract, admitOwnAddress } from '../paying/own.ts'
import { PaymentLookup } from '../paying/paid.ts'
import { admitRoute } from '../paying/routes.ts'
import type { Abortable } from '../plumbing/poll.ts'
import { featuresOf } from '../reading/features.ts'
import { type Head, refuse } from '../reading/head.ts'
import { checkChain, repairMarkOf, statusOf } from '../reading/ledger.ts'
import { accountOf, addressOf, isByKey, type Signer, sign } from '../transactions/account.ts'
import { checkAtHead, contested } from '../transactions/transact.ts'
import { reading } from './abortable.ts'

export type AuthorizeParameters = Abortable &
  ReadOptions & {
    account: Signer
    order: Order
    /** How many seconds the authorization stays valid. The default is an hour. */
    validFor?: number
  }

const types = {
  ReceiveWithAuthorization: [
    { name: 'from', type: 'address' },
    { name: 'to', type: 'address' },
    { name: 'value', type: 'uint256' },
    { name: 'validAfter', type: 'uint256' },
    { name: 'validBefore', type: 'uint256' },
    { name: 'nonce', type: 'bytes32' },
  ],
} as const

/**
 * Validates and signs an order, without any gas. An order is paid once however often it is signed. If it has been paid already,
 * nothing is signed, and `submit` of the result returns the transaction that paid.
 */
export const authorize = reading(
  async (trestle: Trestle, { account, order, validFor, minBlock }: AuthorizeParameters): Promise<Authorization> => {
    validate(trestle.deployment, order)
    const [source, from] = [sourceOf(trestle, order.direction), addressOf(account)]
    await checkChain(source)
    const lookup = new PaymentLookup(source, from, [order])
    const { head, progress } = await checkAtHead(trestle, source, { minBlock, check: (head) => lookup.check(head) })
    if (progress === 'contested') throw new UnconfirmedError(contested)
    const authorization = unsigned(lookup, (await statusOf(source, head)).contracts.endpoint, head, validFor)
    if (progress === 'done') {
      await resultOf(trestle, lookup, { minBlock }) // It throws if the reference has paid something else.
      return { ...authorization, validBefore: 0 }
    }
    await admitRoute(trestle, lookup, head)
    await admit(trestle, lookup, head)
    await admitOnward(trestle, lookup, head)
    const isAdmitted = await admitOwnAddress(trestle, lookup, account, head)

    const { spender, allowance, domain } = await fundsOf(source, from, head)
    const [isDeposit, isAllowed] = [order.direction === 'deposits', allowance >= totalOf([order])]
    const byAllowance = await needsAllowance(source, from, head)
    if (byAllowance && !isAllowed && !(isDeposit && domain)) {
      const [cause, role] = isDeposit
        ? ['This dollar token cannot be moved by a signature (EIP-3009)', 'Vault']
        : ["An issuer's token is burned by allowance", 'mint']
      refuse(
        head,
        'insufficient_allowance',
        `${cause}, so ${from} must first approve the ${role}, ${spender}, for ${fromUnits(totalOf([order]))}. Or send the order from that account, which approves it.`,
      )
    }
    authorization.batches = toHex(BigInt(authorization.batches) ^ (await repairMarkOf(source, head)), { size: 32 })
    // A wallet's account may be a contract, which cannot sign the packed form.
    if (accountOf(account).type === 'local' && suitsPacking(authorization) && (await featuresOf(source, head)).hasOrders) {
      authorization.form = 'packed'
    }
    const typed = typedOrder(trestle.deployment, authorization)
    authorization.signature = await sign(source, account, typed)
    // A wallet does not say that its account is a contract, but its signature does.
    if (!isAdmitted && !(await isByKey(from, typed, authorization.signature))) await admitContract(trestle, lookup, false)
    if (isDeposit && !(byAllowance && isAllowed)) {
      authorization.tokenSignature = await signForToken(trestle, account, authorization, head)
    }
    return authorization
  },
)

/** Returns an authorization, without signatures, of an order that the lookup has just found unpaid. */
export function unsigned(
  { orders: [order], from, batches, source }: PaymentLookup,
  bridge: Address,
  head: Head,
  validFor = 3600,
): Authorization {
  // The contract checks block time, but the block time of a halted ledger jumps to the present when it resumes.
  const now = Math.max(Number(head.timestamp), Math.floor(Date.now() / 1000))
  const lastChainId = lastChainOf(source.route, order)
  return { order, from, bridge, validBefore: now + validFor, batches, signature: '0x', ...(lastChainId && { lastChainId }) }
}

/** Signs the EIP-3009 transfer of a deposit: to the Escrow, or with its fee to the Vault. Its nonce ties it to that one authorization. */
export async function signForToken(trestle: Trestle, account: Signer, authorization: Authorization, head: Head): Promise<Hex> {
  const { order, from, bridge, validBefore } = authorization
  const source = sourceOf(trestle, 'deposits')
  // SECURITY: the nonce is computed locally, so that a node cannot substitute another recipient.
  const nonce = hashTypedData(typedOrder(trestle.deployment, authorization))
  return sign(source, account, {
    domain: (await fundsOf(source, from, head)).domain,
    types: { ReceiveWithAuthorization: types.ReceiveWithAuthorization },
    primaryType: 'ReceiveWithAuthorization',
    message: {
      from,
      to: isFull(order) ? bridge : source.custodian,
      value: totalOf([order]),
      validAfter: 0n,
      validBefore: BigInt(validBefore),
      nonce,
    },
  })
}
