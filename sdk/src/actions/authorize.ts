import { type Address, domainSeparator, type Hash, type Hex, hashTypedData, type TypedDataDefinition } from 'viem'
import { readContract } from 'viem/actions'
import { addressOf, isByKey, type Signer, sign } from '../account.ts'
import { admit } from '../admit.ts'
import { toUnits } from '../amount.ts'
import type { ReadOptions } from '../blocks.ts'
import { type Ledger, sourceOf, type Trestle } from '../client.ts'
import { RefusedError, UnconfirmedError } from '../errors.ts'
import { dollarAbi } from '../generated/abi.ts'
import { type Head, refuse } from '../head.ts'
import { allowance, checkChain, hasEip3009, prefersAllowance } from '../ledger.ts'
import { asBurn, asDeposit, type Order, validate } from '../order.ts'
import { admitContract, admitOwnAddress } from '../own.ts'
import { PaymentLookup } from '../paid.ts'
import { checkAtHead, contested } from '../transact.ts'

/** An order signed by its sender, as plain JSON. Anyone may submit it and pay its gas, and nobody can alter it. */
export type Authorization = {
  order: Order
  from: Address
  validBefore: number
  /** The running hash of the sender's batches, none of which had the reference. A later batch makes the authorization void. */
  batches: Hash
  signature: Hex
  /** Lets the Vault take a deposit (EIP-3009). Without it, the Vault uses the sender's allowance. */
  tokenSignature?: Hex
}

export type AuthorizeParameters = ReadOptions & {
  account: Signer
  order: Order
  /** How many seconds the authorization stays valid. The default is an hour. */
  validFor?: number
}

const types = {
  Deposit: [
    { name: 'owner', type: 'address' },
    { name: 'recipient', type: 'address' },
    { name: 'amount', type: 'uint256' },
    { name: 'lifetime', type: 'uint32' },
    { name: 'ref', type: 'bytes32' },
    { name: 'validBefore', type: 'uint256' },
    { name: 'batches', type: 'bytes32' },
  ],
  Burn: [
    { name: 'owner', type: 'address' },
    { name: 'chainId', type: 'uint256' },
    { name: 'recipient', type: 'address' },
    { name: 'amount', type: 'uint256' },
    { name: 'ref', type: 'bytes32' },
    { name: 'validBefore', type: 'uint256' },
    { name: 'batches', type: 'bytes32' },
  ],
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
export async function authorize(
  trestle: Trestle,
  { account, order, validFor, minBlock }: AuthorizeParameters,
): Promise<Authorization> {
  validate(trestle.deployment, order)
  const [source, from] = [sourceOf(trestle, order.direction), addressOf(account)]
  await checkChain(source)
  const lookup = new PaymentLookup(source, from, [order])
  const { head, progress } = await checkAtHead(trestle, source, { minBlock, check: (head) => lookup.check(head) })
  if (progress === 'contested') throw new UnconfirmedError(contested)
  const authorization = unsigned(lookup, head, validFor)
  if (progress === 'done') {
    lookup.result() // It throws if the reference has paid something else.
    return { ...authorization, validBefore: 0 }
  }
  await admit(trestle, lookup, head)
  const isAdmitted = await admitOwnAddress(trestle, lookup, account, head)

  const needsTokenSignature =
    order.direction === 'deposits' &&
    !((await prefersAllowance(source, from)) && (await allowance(source, from, head.hash)) >= toUnits(order.amount))
  if (needsTokenSignature && !(await hasEip3009(source))) {
    refuse(
      head,
      `This dollar token cannot be moved by a signature (EIP-3009), so ${from} must first approve the Vault, ${source.bridge}, ` +
        `for ${order.amount}. Or send the deposit from that account, which approves it.`,
    )
  }
  const typed = typedOrder(trestle, authorization)
  authorization.signature = await sign(source, account, typed)
  // A wallet does not say that its account is a contract, but its signature does.
  if (!isAdmitted && !(await isByKey(from, typed, authorization.signature))) await admitContract(trestle, lookup, false)
  if (needsTokenSignature) authorization.tokenSignature = await signForToken(trestle, account, authorization)
  return authorization
}

/** Returns an authorization, without signatures, of an order that the lookup has just found unpaid. */
export function unsigned({ orders: [order], from, history }: PaymentLookup, head: Head, validFor = 3600): Authorization {
  // The contract checks block time, but the block time of a halted ledger jumps to the present when it resumes.
  const now = Math.max(Number(head.timestamp), Math.floor(Date.now() / 1000))
  return { order, from, validBefore: now + validFor, batches: history.batches, signature: '0x' }
}

/** The EIP-712 message of an authorization, in which a wallet can show the recipient and the amount. */
function typedOrder(trestle: Trestle, { order, from, validBefore, batches }: Authorization): TypedDataDefinition {
  const { chain_id: chainId, bridge: verifyingContract } = sourceOf(trestle, order.direction)
  const domain = { name: 'Trestle', version: '1', chainId, verifyingContract }
  const common = { owner: from, validBefore: BigInt(validBefore), batches }
  if (order.direction === 'deposits') {
    return { domain, types: { Deposit: types.Deposit }, primaryType: 'Deposit', message: { ...common, ...asDeposit(order) } }
  }
  const message = { ...common, ...asBurn(trestle.deployment, order) }
  return { domain, types: { Burn: types.Burn }, primaryType: 'Burn', message }
}

/** Signs the EIP-3009 transfer of a deposit to the Vault. Its nonce ties it to that one authorization. */
export async function signForToken(trestle: Trestle, account: Signer, authorization: Authorization): Promise<Hex> {
  const { order, from, validBefore } = authorization
  const source = sourceOf(trestle, 'deposits')
  // SECURITY: the nonce is computed locally, so that a node cannot substitute another recipient.
  const nonce = hashTypedData(typedOrder(trestle, authorization))
  return sign(source, account, {
    domain: await dollarDomain(source),
    types: { ReceiveWithAuthorization: types.ReceiveWithAuthorization },
    primaryType: 'ReceiveWithAuthorization',
    message: { from, to: source.bridge, value: toUnits(order.amount), validAfter: 0n, validBefore: BigInt(validBefore), nonce },
  })
}

/** Finds the token's EIP-712 version. Tokens expose it in different ways, but all expose the domain separator. */
async function dollarDomain({ node, token: address, chain_id: chainId }: Ledger) {
  const [name, separator] = await Promise.all([
    readContract(node, { address, abi: dollarAbi, functionName: 'name' }),
    readContract(node, { address, abi: dollarAbi, functionName: 'DOMAIN_SEPARATOR' }),
  ])
  for (const version of ['1', '2']) {
    const domain = { name, version, chainId, verifyingContract: address }
    if (domainSeparator({ domain }) === separator) return domain
  }
  throw new RefusedError(`The dollar at ${address} has an EIP-712 domain that this SDK does not know.`)
}
