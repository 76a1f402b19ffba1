// An account's signatures, and what they show about it.
import { type Address, type Hex, isAddressEqual, recoverTypedDataAddress, type TypedDataDefinition } from 'viem'
import { getTransactionCount, signTypedData } from 'viem/actions'
import { parseAccount } from 'viem/utils'
import type { Ledger } from './client.ts'
import { describe, RefusedError } from './errors.ts'
import type { ContractCheck } from './ledger.ts'
import { addressOf, declined, isContractAccount, type Signer } from './transact.ts'

export async function sign({ node }: Ledger, account: Signer, typed: TypedDataDefinition): Promise<Hex> {
  try {
    return await (isContractAccount(account) ? account.signTypedData(typed) : signTypedData(node, { account, ...typed }))
  } catch (error) {
    throw declined(error) ?? error
  }
}

/** Whether a signature is by an address's own key. No contract has one. */
export function isByKey(address: Address, typed: TypedDataDefinition, signature: Hex): Promise<boolean> {
  return recoverTypedDataAddress({ ...typed, signature }).then(
    (signer) => isAddressEqual(signer, address),
    () => false,
  )
}

const typeOf = (account: Signer) => (isContractAccount(account) ? account : parseAccount(account)).type

/** A smart account of viem's that has an EIP-7702 `authorization` is a key's, even before that is in a block. */
export const saysContract = (account: Signer): boolean =>
  typeOf(account) === 'contract' || (typeOf(account) === 'smart' && !Object(account).authorization)

/** Says that an attempt must start again at a new head. The node may have dropped the last one's state while a wallet's owner signed. */
export class HasSigned extends Error {}

/**
 * The check for an account that sends orders. A wallet does not say what its account is. An address with a nonce and no code is
 * a key's. Without either, the wallet is asked once for a signature that authorizes nothing, which needs no current node.
 */
export function contractCheck(source: Ledger, account: Signer, from: Address): ContractCheck {
  let hasKey: boolean | undefined
  return async ({ hash: blockHash }) => {
    // A sponsor's simulation of a contract's order fails at a block without its code.
    if (!isAddressEqual(addressOf(account), from)) return false
    if (typeOf(account) !== 'json-rpc') return saysContract(account)
    if (hasKey === undefined) {
      if ((await getTransactionCount(source.node, { address: from, blockHash })) > 0) return false
      const typed: TypedDataDefinition = {
        domain: { name: 'Trestle', version: '1', chainId: source.chain_id, verifyingContract: source.bridge },
        types: { OwnAddress: [{ name: 'statement', type: 'string' }] },
        primaryType: 'OwnAddress',
        message: { statement: 'My key controls this address on both ledgers. This signature moves no money.' },
      }
      const signature = await sign(source, account, typed).catch((cause) => {
        if (cause instanceof RefusedError) throw cause
        const advice = `Try again, send any transaction on ${source.name} first, or name another recipient.`
        throw new RefusedError(`The wallet did not sign to show that ${from} is a key's. ${describe(cause)} ${advice}`, { cause })
      })
      hasKey = await isByKey(from, typed, signature)
      throw new HasSigned()
    }
    return !hasKey
  }
}
