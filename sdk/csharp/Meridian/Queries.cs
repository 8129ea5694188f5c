using System;
using System.Linq;
using System.Threading.Tasks;

namespace Meridian
{
    /// <summary>Queries of several pages. A page may be empty. A call that does not commit causes a <see cref="CallException"/>.</summary>
    public static class Queries
    {
        private const uint InventoryPageSize = 1000;

        /// <summary>
        /// Lists the items that <paramref name="query"/> selects, in ID order, and advances it. Pages with the same Version and the same LeaseVersion show one instant.
        /// </summary>
        public static async Task ListItemsAsync(this Client client, V1.AccountQuery query, Action<V1.AccountView> consumePage)
        {
            if (query.ItemLimit == 0) query.ItemLimit = InventoryPageSize;
            query.LeaseVersion = true;
            V1.AccountView page;
            do
            {
                page = (await client.CallAsync(Requests.MakeRead(null, query))).RequireCommit().Read!.Accounts[0];
                query.AfterItemId = Math.Max(page.Items.LastOrDefault()?.Id ?? 0, page.NextAfterItemId);
                consumePage(page);
            } while (page.HasMoreItems);
        }

        /// <summary>Lists the provenance of an item from the cursor of <paramref name="query"/> on, and advances that.</summary>
        public static async Task ListProvenanceAsync(this Client client, V1.GetProvenance query, Action<V1.HistoryPage> consumePage)
        {
            do
            {
                V1.HistoryPage page = (await client.CallAsync(new V1.Request { GetProvenance = query })).RequireCommit().History!;
                query.Cursor = page.Cursor;
                consumePage(page);
            } while (query.Cursor.Length > 0);
        }
    }
}
