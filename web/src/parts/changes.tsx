import type { Schemas } from '@trestle/sdk'
import { ledgerNames, ledgers, moment } from '../format.ts'
import { Hex } from './hex.tsx'
import { Badge } from './states.tsx'

type Change = { key: string; title: string; detail?: string; account?: string; readyAt?: string; lapsesAt?: string }

const titles: Record<string, string> = {
  correctDebts: 'Strike or restore debts',
  handOver: 'Move the bridge to a new contract',
  nominateAdmin: 'Nominate a new admin',
  rebook: 'Book the present supply',
  repair: 'Repair the record of deliveries',
  setCaps: 'Change the caps',
  setCheckpointSize: 'Change the checkpoint size',
  setConfirmations: 'Change the confirmations',
  setGuardian: 'Change the guardian',
  setPayoutRules: 'Change the gas for payouts',
  setSigners: 'Change the signers',
  setTerms: 'Change the fees or the minimum',
  shareLoss: 'Fix the share that the wind-down pays',
  windDown: 'Wind the bridge down, and close deposits for good',
}

/** Lists every nomination, proposed replacement and scheduled call on both ledgers. */
export function pendingChanges(governance: Schemas['Governance']): Change[] {
  return ledgers.flatMap((ledger) => {
    const { nominated_admin, replacements, scheduled } = governance[ledger]
    const where = `on ${ledgerNames[ledger]}`
    return [
      ...(nominated_admin ? [{ key: ledger, title: `A nominee can become the admin ${where}`, account: nominated_admin }] : []),
      ...replacements.map(({ role, account, ready_at, lapses_at }) => ({
        key: ledger + role,
        title: `Replace the ${role} ${where}, as the signers have endorsed`,
        account,
        readyAt: ready_at,
        lapsesAt: lapses_at,
      })),
      ...scheduled.map((change) => ({
        key: ledger + change.id,
        title: `${(change.contract && titles[change.function]) ?? 'Call a contract'} ${where}`,
        detail: `${change.function}(${change.arguments ?? '…'})`,
        account: change.contract ? undefined : change.target,
        readyAt: change.ready_at,
        lapsesAt: change.lapses_at,
      })),
    ]
  })
}

export const hasLapsed = ({ lapsesAt }: Change) => lapsesAt !== undefined && Date.parse(lapsesAt) < Date.now()

export function Changes({ governance }: { governance: Schemas['Governance'] }) {
  const changes = pendingChanges(governance)
  if (changes.length === 0) return <p>No change is scheduled on either ledger.</p>
  return (
    <ul class="changes">
      {changes.map((change) => (
        <li key={change.key}>
          <strong>{change.title}</strong>
          {hasLapsed(change) ? (
            <Badge tone="good">Lapsed</Badge>
          ) : change.readyAt && Date.parse(change.readyAt) > Date.now() ? (
            <Badge tone="busy">From {moment(change.readyAt)}</Badge>
          ) : (
            <Badge tone="warn">Can take effect now</Badge>
          )}
          {change.detail && <code>{change.detail}</code>}
          {change.account && <Hex value={change.account} />}
        </li>
      ))}
    </ul>
  )
}
