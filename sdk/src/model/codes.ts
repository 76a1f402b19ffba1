import type { components } from '../generated/gateway.ts'

/** The SDK's own codes. Callers branch on them, so one is never renamed. `make reference` copies their comments into the manual. */
export const errorCodes = [
  'invalid_request', // An order, batch, authorization or other argument is malformed or too large, or the API refuses to quote it
  'invalid_config', // The deployment lacks an address, or the client lacks a transport, a URL or an API key. As an `ApiError`: its `api` serves another bridge
  'wrong_chain', // The wallet or node is on another chain
  'declined', // The user said no in the wallet
  'unclean_reference', // The reference is not in its clean form, as with an invisible character or a space at its end
  'other_route', // The reference belongs to another route, where a retry must go, or is a number that needs its route to be named
  'amount_out_of_range', // The amount is below the smallest transfer or above the largest
  'insufficient_balance', // The sender has too few dollars or backed tokens
  'insufficient_allowance', // The sender must approve the Vault or the mint before it can sign an order
  'insufficient_gas', // The account has too little coin for gas and the fee
  'fee_too_high', // Gas costs more than `maxFeeGwei`
  'too_much_gas', // The call needs more gas than a transaction may use
  'recipient_blocked', // The destination would not pay the recipient
  'sender_blocked', // The issuer of Brindle's token has blacklisted the sender
  'own_address_unproven', // The sender may not control its own address on the other ledger
  'would_expire', // The caps or late finality would hold the deposit past its deadline, or an issuer's token has no room to mint it
  'not_open', // The bridge's predecessor has not handed over yet
  'paused', // The bridge or its token is paused, or the token's issuer has stopped the bridge
  'winding_down', // The bridge takes no more deposits
  'route_retired', // The route takes no more deposits. Its holders can still burn
  'unsupported', // The route's contracts are too old for a fast deposit, an onward transfer or an order's fee
  'cannot_go_on', // An onward transfer would only come back as dollars
  'would_revert', // A simulation of the call failed for another reason
  'moved', // `MovedError`: the bridge has moved to an end that the deployment lacks. Get the new deployment file
  'stale_authorization', // `StaleAuthorizationError`: the bridge has moved or been repaired since the sender signed. Have it `authorize` the order again
  'may_have_arrived', // `MayHaveArrivedError`: the order may have been paid before a repair. If it is new, give it the error's `newSince`
  'already_filled', // A filler has paid the recipient for this order, which a reorg then dropped. Send it again with `fast` and the `fillFeeBps` that the message names
  'reference_used', // `ReferenceUsedError`, as are the next three. `used` gives each reference's state, and its payment's `tx`, `to` and `amount`. Leave those orders out
  'reference_conflict', // `ConflictError`: a reference has paid another recipient, amount, ledger or route. Find out which order is right
  'reference_cancelled', // `CancelledError`: a reference was cancelled. Give the order a new one, if you still want it
  'reference_expired', // `ExpiredError`: a number is behind the window. Ask the API whether it was paid, before you pay again
  'unconfirmed', // `UnconfirmedError`: the payment may or may not go through. It is a `RevertedError`, which names the cause, if a wallet's transaction has failed in a block
  'failing_authorization', // `FailingAuthorizationError`, an `UnconfirmedError`: the order failed in three transactions, though each passed its simulation. A smart account can do this to waste your gas, so do not submit it again unless you trust its sender. If a node hides the reverts, `submit` ends with `unconfirmed` after ten nonces, so limit your retries
  'cannot_tell', // `CannotTellError`: the node is behind, a block is too old to check, or the API does not say whether the recipient is a bridge's contract. This call sent nothing
  'not_found', // `ApiError`: there is no such transfer up to `asOf`. It has `ran` if the transaction succeeded
  'api_refused', // `ApiError`: the API refused the request. See `status`
  'api_unavailable', // `ApiError` with `isTransient`: every replica is down, behind or busy. A proxy's 404 counts as down
  'not_indexed', // The API does not show how the transfer ended, because it is pruned or of version 1. `pay` also says so if the API denies a paid order for 30 s
  'proxy_refused', // `GatewayError`: something in front of every replica refused the request, and not with a 404. See `status`
  'no_answer', // `NoAnswerError`: the gateway may or may not have the request. Call again with the same idempotency key
  'aborted', // Your signal ended a wait or a read, which does not stop the transfer
  'interrupted', // A node, a wallet or one of your callbacks failed, or the API's answer was not JSON. The original error is the `cause`
] as const

/** Why a call failed. A `GatewayError` has the code that the gateway gave. */
export type ErrorCode = (typeof errorCodes)[number] | components['schemas']['Error']['code']
