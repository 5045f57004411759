// The parts of GET /v1/admin/status that the page uses. status.go and summary.go define them.

interface Finding { state: string; severity: string; detail: string }
interface Verdict { health: string; evidence?: string; health_age_seconds: number; repair_due: boolean; repair_done?: boolean; repair_delay_seconds?: number }
interface UnhealthyPart extends Verdict { site: string; name: string; disk?: string }
type Traffic = Record<`${"reads" | "uploads" | "deletes" | "errors"}_per_second` | `${"read" | "upload"}_p99_seconds`, number>;
type Counts = Record<string, number>;

interface StoreNode extends Verdict {
  name: string; rack?: string; url?: string; draining: boolean; traffic: Traffic; copy_count: number; free_bytes: number;
  disks?: (Verdict & { id: string; path: string })[];
}

interface Resync {
  state: string; counting: boolean; single_site_bytes: number; single_site_bytes_by_age: { age: string; bytes: number }[];
  bits_per_second: number; budget_bits_per_second: number; remaining_seconds?: number; reserve_bytes: number; lacking_bytes: number; days_until_full?: number;
}

interface Site {
  resync?: Resync;
  name: string; error?: string; stored_bytes: number; free_bytes: number; used_share?: number; volumes: Counts; traffic: Traffic; nodes: StoreNode[];
  directory: { members: { name: string; state: string }[] | null };
  link: { up: boolean; round_trip_seconds: number; silence_seconds: number; unconfirmed_records: number };
  operations: { name: string; state: string; age_seconds: number; done: number; total: number; unit: string; problem?: string }[] | null;
  jobs: {
    running: Counts | null; backlog: Counts | null; waiting_for_space: Counts | null; last_failure?: string;
    oldest: { purpose: string; volume: string; age_seconds: number; done_bytes: number; total_bytes: number }[] | null;
  };
}

interface Status {
  reported_by: string;
  sites: Site[];
  summary: Record<"uploads" | "data" | "link" | "processes", Finding> & Record<"dead_racks" | "unhealthy" | "warnings", UnhealthyPart[]>;
}

/** A site's latest answer, with its recent traffic, oldest first. */
interface SiteHistory { site: Site; receivedAt: number; traffic: Traffic[] }

type Content = Node | string | false | 0 | undefined;
