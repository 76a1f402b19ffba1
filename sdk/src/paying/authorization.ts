// A signed order, and the forms in which the contracts see it.
import {
  type Address,
  encodeFunctionData,
  type Hash,
  type Hex,
  isAddress,
  isAddressEqual,
  isHash,
  isHex,
  type TypedDataDefinition,
  zeroAddress,
} from 'viem'
import { minterAbi, minterModulesAbi, vaultAbi, vaultModulesAbi } from '../generated/abi.ts'
import { toUnits } from '../model/amount.ts'
import { type Deployment, endsOf } from '../model/deployment.ts'
import { RefusedError, StaleAuthorizationError } from '../model/errors.ts'
import type { RouteIn } from '../model/network.ts'
import { asDeposit, type Order, refOfOrder, validate, windowNumberOf } from '../model/order.ts'
import { isFull, lastChainOf, offerOf } from '../model/terms.ts'
import { type Head, refuseWith } from '../reading/head.ts'
import { isByKey } from '../transactions/account.ts'
import { spareGasOf } from './groups.ts'

/** An order signed by its sender, as plain JSON. Anyone may submit it and pay its gas, and nobody can alter it. */
export type Authorization = {
  order: Order
  /** A packed burn is signed with zero as its owner, which means the key that signed. It costs the least gas. */
  form?: 'packed'
  from: Address
  /** The end that it is signed for. A move of the bridge makes it void. */
  bridge: Address
  validBefore: number
  /**
   * The hash of the sender's batches of version 1, none of which had the reference, XORed with the block of the ledger's last
   * repair. Usually it is zero.
   */
  batches: Hash
  signature: Hex
  /** The chain ID of an onward transfer's last ledger. */
  lastChainId?: number
  /** Lets the bridge take a deposit (EIP-3009). Without it, the Vault uses the sender's allowance. */
  tokenSignature?: Hex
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
  DepositOrder: [
    { name: 'owner', type: 'address' },
    { name: 'chainId', type: 'uint256' },
    { name: 'recipient', type: 'address' },
    { name: 'amount', type: 'uint256' },
    { name: 'lifetime', type: 'uint32' },
    { name: 'ref', type: 'bytes32' },
    { name: 'fee', type: 'uint256' },
    { name: 'feeRecipient', type: 'address' },
    { name: 'fillFeeBps', type: 'uint16' },
    { name: 'fillBy', type: 'uint40' },
    { name: 'validBefore', type: 'uint256' },
    { name: 'batches', type: 'bytes32' },
  ],
  BurnOrder: [
    { name: 'owner', type: 'address' },
    { name: 'chainId', type: 'uint256' },
    { name: 'recipient', type: 'address' },
    { name: 'amount', type: 'uint256' },
    { name: 'fee', type: 'uint256' },
    { name: 'feeRecipient', type: 'address' },
    { name: 'refundTo', type: 'address' },
    { name: 'submitter', type: 'address' },
    { name: 'ref', type: 'bytes32' },
    { name: 'validBefore', type: 'uint256' },
    { name: 'batches', type: 'bytes32' },
  ],
} as const

/** The fields of every type that an order of its direction can have. Each type and each call takes those that it names. */
export function fieldsOf(deployment: RouteIn, order: Order) {
  const [offer, { fee = '0', feeTo = zeroAddress, refundTo = zeroAddress, submitter = zeroAddress }] = [offerOf(order), order]
  const paidOn = lastChainOf(deployment, order) ?? deployment[order.direction === 'deposits' ? 'brindle' : 'ashgrove'].chain_id
  return {
    ...asDeposit(order),
    ...{ chainId: BigInt(paidOn), fee: toUnits(fee), feeRecipient: feeTo, refundTo, submitter },
    ...{ offer, fillFeeBps: offer.feeBps, fillBy: offer.fillBy },
  }
}

/** Refuses what is not an authorization at all. A sponsor gets them from strangers. */
export function validateAuthorization(deployment: RouteIn, authorization: Authorization): void {
  const { order, from, validBefore, batches, signature, tokenSignature = '0x' }: Authorization = Object(authorization)
  const isBytes = (text: unknown) => isHex(text) && text.length % 2 === 0
  const checks = {
    order: order instanceof Object,
    from: isAddress(String(from)),
    validBefore: Number.isSafeInteger(validBefore) && validBefore >= 0,
    batches: isBytes(batches) && isHash(batches),
    signature: isBytes(signature),
    tokenSignature: isBytes(tokenSignature),
  }
  const [wrong] = Object.entries(checks).find(([, isValid]) => !isValid) ?? []
  if (wrong) throw new RefusedError(`The authorization's \`${wrong}\` is missing or malformed. Make it with authorize().`)
  validate(deployment, order)
  // SECURITY: it is still valid on its own route, so it must not be called stale, which would have it signed again.
  const isFor = (route: Deployment): boolean =>
    endsOf(order.direction === 'deposits' ? route.ashgrove : route.brindle).some(
      (end) => end.toLowerCase() === String(authorization.bridge).toLowerCase(),
    )
  const other = isFor(deployment) ? undefined : deployment.network.routes.find(isFor)
  if (other) throw new RefusedError(`The order is signed for the route ${other.name}, so submit it there.`)
  if (authorization.form !== undefined && (authorization.form !== 'packed' || !suitsPacking(authorization))) {
    throw new RefusedError("The authorization's `form` does not suit its order. Make it with authorize().")
  }
}

/** Whether it is a burn with a number of its window, whose values fit a compact form. */
export function suitsPacking(authorization: Authorization): boolean {
  const { order, validBefore } = authorization
  const fits = (windowNumberOf(order) ?? Infinity) < 2 ** 32 && validBefore < 2 ** 40
  return order.direction === 'payouts' && fits && !namesOldBatches(authorization) && !order.refundTo
}

/** Whether `batches` has more than the number of a repair's block. */
export const namesOldBatches = ({ batches }: Authorization): boolean => BigInt(batches) >= 2n ** 64n

/** Only the contract checks the repair of a sender who names batches of version 1. */
export function refuseIfStale(authorization: Authorization, endpoint: Address, repairMark: bigint, head: Head): void {
  const { bridge, batches } = authorization
  const isRepaired = !namesOldBatches(authorization) && BigInt(batches) !== repairMark
  if (isRepaired || !isAddress(String(bridge)) || !isAddressEqual(bridge, endpoint))
    refuseWith(head, new StaleAuthorizationError())
}

/** SECURITY: the contracts check no signature if the caller is the sender, so a stranger's order would spend the payer's own money. */
export async function refuseIfForgedAs(payer: Address, deployment: RouteIn, authorization: Authorization): Promise<void> {
  const { from, signature } = authorization
  if (!isAddressEqual(from, payer) || (await isByKey(from, typedOrder(deployment, authorization), signature))) return
  throw new RefusedError(
    `The order would spend the money of ${from}, which is submitting it, and that account's key has not signed it.`,
  )
}

/** The EIP-712 message of an authorization, in which a wallet can show the recipient and the amount. */
export function typedOrder(
  deployment: RouteIn,
  { order, form, from, bridge, validBefore, batches }: Authorization,
): TypedDataDefinition {
  const chainId = deployment[order.direction === 'deposits' ? 'ashgrove' : 'brindle'].chain_id
  const domain = { name: 'Trestle', version: '1', chainId, verifyingContract: bridge }
  const fields = { ...fieldsOf(deployment, order), owner: form ? zeroAddress : from, validBefore: BigInt(validBefore), batches }
  const primaryType = `${order.direction === 'deposits' ? 'Deposit' : 'Burn'}${form || isFull(order) ? 'Order' : ''}` as const
  const message = Object.fromEntries(types[primaryType].map(({ name }) => [name, fields[name]]))
  return { domain, types: { [primaryType]: types[primaryType] } as never, primaryType, message }
}

/** The call that carries out one authorization. A packed one has none, and gets one that only its owner can make. */
export function callOf(deployment: RouteIn, authorization: Authorization): { data: Hex; spareGas: bigint } {
  const { order, from, validBefore, batches, signature, tokenSignature = '0x' } = authorization
  const signed = { owner: from, validBefore: BigInt(validBefore), batches, signature }
  const fields = fieldsOf(deployment, order)
  const data =
    order.direction === 'deposits'
      ? encodeFunctionData({
          abi: [...vaultAbi, ...vaultModulesAbi],
          functionName: isFull(order) ? 'depositOrder' : 'depositFor',
          args: [fields, signed, tokenSignature],
        })
      : encodeFunctionData({
          abi: [...minterAbi, ...minterModulesAbi],
          functionName: isFull(order) ? 'burnOrder' : 'burnFor',
          args: [fields, signed],
        })
  return { data, spareGas: spareGasOf(refOfOrder(order), 1) }
}
