import { useState } from 'preact/hooks'
import { Icon } from './icon.tsx'

/** An address or a hash in full, since a shortened one is easy to imitate, with a button that copies it. */
export function Hex({ value, href }: { value: string; href?: string }) {
  const [isCopied, setCopied] = useState(false)
  async function copy() {
    await navigator.clipboard.writeText(value)
    setCopied(true)
    setTimeout(() => setCopied(false), 1500)
  }
  return (
    <span class="hex">
      <code>{href ? <a href={href}>{value}</a> : value}</code>
      {isSecureContext && (
        <button type="button" onClick={copy} aria-label={isCopied ? 'Copied' : `Copy ${value.slice(0, 8)}`}>
          <Icon name={isCopied ? 'check' : 'copy'} />
        </button>
      )}
    </span>
  )
}
