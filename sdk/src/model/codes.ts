import type { components } from '../generated/gateway.ts'

/** The SDK's own codes. Callers branch on them, so one is never renamed. docs/sdk.md explains each. */
export const errorCodes = [
  'invalid_request',
  'invalid_config',
  'wrong_chain',
  'declined',
  'unclean_reference',
  'amount_out_of_range',
  'insufficient_balance',
  'insufficient_allowance',
  'insufficient_gas',
  'fee_too_high',
  'too_much_gas',
  'recipient_blocked',
  'sender_blocked',
  'own_address_unproven',
  'would_expire',
  'not_open',
  'paused',
  'winding_down',
  'would_revert',
  'moved',
  'stale_authorization',
  'reference_used',
  'reference_conflict',
  'reference_cancelled',
  'reference_expired',
  'unconfirmed',
  'failing_authorization',
  'cannot_tell',
  'not_found',
  'api_refused',
  'api_unavailable',
  'not_indexed',
  'proxy_refused',
  'no_answer',
  'aborted',
  'interrupted',
] as const

/** Why a call failed. A `GatewayError` has the code that the gateway gave. */
export type ErrorCode = (typeof errorCodes)[number] | components['schemas']['Error']['code']
