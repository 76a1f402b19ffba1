import { type Amount, type AsOf, type Direction, type Order, type Schemas, shareOf, type Transfer } from '@trestle/sdk'
import type { Site, SiteEnd } from './data.ts'

export const ledgers = ['ashgrove', 'brindle'] as const
export type Ledger = (typeof ledgers)[number]

// These hold until the deployment has been read. They never change afterwards, so they need not be component state.
export const ledgerNames = { ashgrove: "the Vault's chain", brindle: "the Minter's chain" }
export const tokenNames = { ashgrove: 'dollars', brindle: 'backed tokens' }
const explorers: Partial<Record<Ledger, string>> = {}
/** The label and the block explorer of every ledger of the network, by its name there. */
const known = new Map<string, { label: string; explorer?: string }>()

export const labelOfLedger = (name: string): string => known.get(name)?.label ?? name
export const txOnLedger = ({ ledger_name: name, hash }: Schemas['Tx']): string | undefined =>
  known.get(name)?.explorer?.replace(/\/?$/, `/tx/${hash}`)

export function learnNames(deployment: Site): void {
  const { home, routes: all } = deployment.network
  const ends: [string, SiteEnd][] = [
    ...all.map(({ name, brindle }): [string, SiteEnd] => [name, brindle]),
    [deployment.name, deployment.brindle],
    [home, deployment.ashgrove],
  ]
  for (const [name, { name: label = name, explorer }] of ends) known.set(name, { label, explorer })
  for (const ledger of ledgers) {
    const { name, token_symbol, explorer } = deployment[ledger]
    ledgerNames[ledger] = name ?? ledgerNames[ledger]
    tokenNames[ledger] = token_symbol ?? tokenNames[ledger]
    explorers[ledger] = explorer?.replace(/\/$/, '')
  }
}

/** Links to a ledger's block explorer (EIP-3091), if the deployment names one. */
export const explorerLink = (ledger: Ledger, kind: 'tx' | 'address', hex: string) =>
  explorers[ledger] && `${explorers[ledger]}/${kind}/${hex}`

export const routes = {
  deposits: { from: 'ashgrove', to: 'brindle' },
  payouts: { from: 'brindle', to: 'ashgrove' },
} as const

export const sourceName = (direction: Direction) => ledgerNames[routes[direction].from]
export const destinationName = (direction: Direction) => ledgerNames[routes[direction].to]
/** The ledger on which a transfer's recipient is paid. */
export const lastName = ({ direction, onward, to }: Transfer): string =>
  onward ? labelOfLedger(to ?? `chain ${onward.chain_id}`) : destinationName(direction)
export const lastNameOf = ({ direction, onward }: Pick<Order, 'direction' | 'onward'>): string =>
  onward ? labelOfLedger(onward) : destinationName(direction)
export const routeName = (direction: Direction) => `${sourceName(direction)} to ${destinationName(direction)}`

/** Names the blocks that an answer is true of. */
export const blocksOf = (asOf: AsOf) => ledgers.map((ledger) => `${ledgerNames[ledger]} block ${asOf[ledger]}`).join(' and ')

/** Formats an exact amount. It pads to cents, and never rounds. */
export function dollars(amount: Amount): string {
  const [whole = '0', fraction = ''] = amount.split('.')
  return `$${BigInt(whole).toLocaleString('en-US')}.${fraction.padEnd(2, '0')}`
}

/** Formats the ratio of a wind-down. It rounds down, so that it never promises too much. */
export const percentOf = (ratio: Schemas['Ratio']): string => `${Number(shareOf('100', ratio).replace(/(\.\d\d).*/, '$1'))}%`

/** Formats a rounded amount, for chart axes and caps. */
export function roughDollars(amount: Amount | number): string {
  return `$${Number(amount).toLocaleString('en-US', { notation: Number(amount) < 10_000 ? 'standard' : 'compact', maximumSignificantDigits: 4 })}`
}

export function duration(seconds: number): string {
  if (seconds < 90) return `${Math.round(seconds)} s`
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`
}

export const clock = (time: string | number) => new Date(time).toLocaleTimeString([], { hour: '2-digit', minute: '2-digit' })
export const moment = (time: string) => new Date(time).toLocaleString([], { dateStyle: 'medium', timeStyle: 'medium' })

export function ago(time: string): string {
  const seconds = Math.max(0, (Date.now() - Date.parse(time)) / 1000)
  return seconds < 86_400 ? `${duration(seconds)} ago` : new Date(time).toLocaleDateString([], { dateStyle: 'medium' })
}

export const shorten = (hex: string) => `${hex.slice(0, 6)}…${hex.slice(-4)}`
export const count = (number: number): string => number.toLocaleString('en-US')
