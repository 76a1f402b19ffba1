// An account's signatures, and what they show about it.
import { type Address, type Hex, isAddressEqual, recoverTypedDataAddress, type TypedDataDefinition } from 'viem'
import { getTransactionCount, signTypedData } from 'viem/actions'
import { parseAccount } from 'viem/utils'
import type { Ledger } from './client.ts'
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

export const saysContract = (account: Signer): boolean => ['contract', 'smart'].includes(typeOf(account))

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
      hasKey = await isByKey(from, typed, await sign(source, account, typed))
    }
    return !hasKey
  }
}
