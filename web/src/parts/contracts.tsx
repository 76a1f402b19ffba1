import { endsOf, type Schemas } from '@trestle/sdk'
import type { Site } from '../data.ts'
import { explorerLink, type ledgers } from '../format.ts'
import { isSameAddress } from '../send/drafts.ts'
import { Hex } from './hex.tsx'
import { Fact, Notice } from './states.tsx'

const roles = { ashgrove: ['Vault', 'Escrow, which holds the backing'], brindle: ['Minter', 'Mint'] } as const

type Props = { ledger: (typeof ledgers)[number]; site: Site; deployment: Schemas['Deployment']; isOpen: boolean }

/** One ledger's contracts. It shows only addresses from the site's own file, and asks the API which end is in service. */
export function Contracts({ ledger, site, deployment, isOpen }: Props) {
  const [end, [endRole, custodianRole]] = [site[ledger], roles[ledger]]
  const ends = [end.version1_bridge ?? [], endsOf(end)].flat()
  const position = ends.findIndex((each) => isSameAddress(each, deployment[ledger].endpoint))
  const inService = ends[position]
  const fact = (label: string, address: string) => (
    <Fact key={address} label={label}>
      <Hex value={address} href={explorerLink(ledger, 'address', address)} />
    </Fact>
  )
  return (
    <>
      {!inService && <Notice tone="bad">The bridge has moved, and this site cannot send until its operator updates it.</Notice>}
      {position > 0 && isOpen && (
        <Notice tone="good">The bridge has moved to a new {endRole}. Tokens and references carried over.</Notice>
      )}
      <dl class="facts stacked">
        {inService && fact(`${endRole} in service`, inService)}
        {fact(custodianRole, end.custodian)}
        {ends.slice(0, inService ? position : undefined).map((address) => fact(`Earlier ${endRole}`, address))}
      </dl>
    </>
  )
}
