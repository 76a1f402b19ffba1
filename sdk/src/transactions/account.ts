// The kinds of account, and their signatures.
import {
  type Account,
  type Address,
  BaseError,
  type Hash,
  type Hex,
  isAddressEqual,
  parseSignature,
  recoverTypedDataAddress,
  serializeSignature,
  type TypedDataDefinition,
  UserRejectedRequestError,
  withTimeout,
} from 'viem'
import { signTypedData } from 'viem/actions'
import type { Ledger } from '../client.ts'
import { RefusedError, UnconfirmedError } from '../model/errors.ts'

/** A smart account that is a contract, such as a Safe or an ERC-4337 account, driven by its own library. */
export type ContractAccount = {
  type: 'contract'
  address: Address
  /** Makes the account perform a call. The hash may be that of a transaction, a user operation or a proposal. */
  sendTransaction(call: { to: Address; data: Hex; value: bigint }): Promise<Hash>
  /** Returns a signature that the account's ERC-1271 `isValidSignature` accepts. */
  signTypedData(typed: TypedDataDefinition): Promise<Hex>
}

/** A viem account, the address of one that the transport's wallet holds, or a contract. */
export type Signer = Account | Address | ContractAccount

export const accountOf = (signer: Signer): Account | ContractAccount =>
  typeof signer === 'string' ? { type: 'json-rpc', address: signer } : signer

export const addressOf = (signer: Signer): Address => accountOf(signer).address

/** A smart account of viem's that has an EIP-7702 `authorization` is a key's, even before that is in a block. */
export function saysContract(signer: Signer): boolean {
  const account = accountOf(signer)
  return account.type === 'contract' || (account.type === 'smart' && !Object(account).authorization)
}

/** The milliseconds for which a wallet's answer, transaction or proposal is awaited. It may be stuck, or have been dropped unseen. */
export const walletPatience = 600_000

/** Every request to an account goes through this, which ends the call if the account's owner leaves it open. */
export function askAccount<T>({ unlessAborted }: Ledger, ask: () => Promise<T>): Promise<T> {
  const errorInstance = new UnconfirmedError('the wallet has not answered for ten minutes.')
  return withTimeout(() => unlessAborted(ask), { timeout: walletPatience, errorInstance })
}

export async function sign(ledger: Ledger, signer: Signer, typed: TypedDataDefinition): Promise<Hex> {
  const account = accountOf(signer)
  const signature = await askAccount(ledger, () =>
    account.type === 'contract' ? account.signTypedData(typed) : signTypedData(ledger.node, { account, ...typed }),
  ).catch((error) => Promise.reject(declined(error) ?? error))
  // Some hardware wallets end a key's signature in 0 or 1, and the contracts take only 27 and 28. A contract's has its own form.
  const isBare = /^0x.{128}0[01]$/.test(signature) && (await isByKey(account.address, typed, signature))
  return isBare ? serializeSignature(parseSignature(signature)) : signature
}

/** Whether a signature is by an address's own key. No contract has one. */
export function isByKey(address: Address, typed: TypedDataDefinition, signature: Hex): Promise<boolean> {
  return recoverTypedDataAddress({ ...typed, signature }).then(
    (signer) => isAddressEqual(signer, address),
    () => false,
  )
}

/** Returns a RefusedError if the wallet's owner rejected the request. */
export function declined(cause: unknown): RefusedError | undefined {
  const isNo = cause instanceof BaseError && cause.walk((inner) => inner instanceof UserRejectedRequestError)
  return isNo ? new RefusedError('The request was declined in the wallet.', { code: 'declined', cause }) : undefined
}
