import { type Address, domainSeparator, encodeAbiParameters, type Hex, keccak256 } from 'viem'
import { getBlock, readContract, signTypedData } from 'viem/actions'
import { parseAccount } from 'viem/utils'
import { type Ledger, sourceOf, type Trestle } from '../client.ts'
import { RefusedError } from '../errors.ts'
import { dollarAbi } from '../generated/abi.ts'
import { admit } from '../ledger.ts'
import { asBurn, asDeposit, type Order, validate } from '../order.ts'
import { declined, type Signer } from '../transact.ts'

/** An order signed by its sender. Anyone may submit it and pay its gas, and nobody can alter it. It is plain JSON. */
export type Authorization = { order: Order; from: Address; validBefore: number; signature: Hex }

export type AuthorizeParameters = {
  account: Signer
  order: Order
  /** The seconds for which it can be submitted. The default is an hour. */
  validFor?: number
}

const types = {
  Burn: [
    { name: 'owner', type: 'address' },
    { name: 'chainId', type: 'uint256' },
    { name: 'recipient', type: 'address' },
    { name: 'amount', type: 'uint256' },
    { name: 'ref', type: 'bytes32' },
    { name: 'validBefore', type: 'uint256' },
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

/** Checks an order and signs it. It sends nothing and needs no coin. However often it is signed, it is carried out once. */
export async function authorize(
  trestle: Trestle,
  { account, order, validFor = 3600 }: AuthorizeParameters,
): Promise<Authorization> {
  const from = parseAccount(account).address
  validate(trestle.deployment, order)
  await admit(trestle, from, [order])

  const source = sourceOf(trestle, order.direction)
  // The ledger's clock decides, but a ledger that has been halted will jump to the present.
  const now = Math.max(Number((await getBlock(source.node)).timestamp), Math.floor(Date.now() / 1000))
  const validBefore = now + validFor
  const sign = order.direction === 'deposits' ? signDeposit : signBurn
  const signature = await sign({ trestle, source, account, from, order, validBefore: BigInt(validBefore) }).catch((error) => {
    throw declined(error) ?? error
  })
  return { order, from, validBefore, signature }
}

type Signing = { trestle: Trestle; source: Ledger; account: Signer; from: Address; order: Order; validBefore: bigint }

function signBurn({ trestle, source, account, from, order, validBefore }: Signing): Promise<Hex> {
  return signTypedData(source.node, {
    account,
    domain: { name: 'Trestle', version: '1', chainId: source.chain_id, verifyingContract: source.bridge },
    types: { Burn: types.Burn },
    primaryType: 'Burn',
    message: { owner: from, ...asBurn(trestle.deployment, order), validBefore },
  })
}

async function signDeposit({ source, account, from, order, validBefore }: Signing): Promise<Hex> {
  const { recipient, amount, lifetime, ref } = asDeposit(order)
  // SECURITY: this is the Vault's authorizationNonce, worked out here so that a node cannot slip in another recipient.
  const nonce = keccak256(
    encodeAbiParameters([{ type: 'address' }, { type: 'uint32' }, { type: 'bytes32' }], [recipient, lifetime, ref]),
  )
  return signTypedData(source.node, {
    account,
    domain: await dollarDomain(source),
    types: { ReceiveWithAuthorization: types.ReceiveWithAuthorization },
    primaryType: 'ReceiveWithAuthorization',
    message: { from, to: source.bridge, value: amount, validAfter: 0n, validBefore, nonce },
  })
}

/** Dollar tokens differ in how they tell their EIP-712 version, but all give the hash that it goes into. */
async function dollarDomain({ node, token: address, chain_id: chainId }: Ledger) {
  const name = await readContract(node, { address, abi: dollarAbi, functionName: 'name' })
  const separator = await readContract(node, { address, abi: dollarAbi, functionName: 'DOMAIN_SEPARATOR' })
  for (const version of ['1', '2']) {
    const domain = { name, version, chainId, verifyingContract: address }
    if (domainSeparator({ domain }) === separator) return domain
  }
  throw new RefusedError(`The dollar at ${address} has an EIP-712 domain that this SDK does not know.`)
}
