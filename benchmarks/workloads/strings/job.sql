-- String-heavy: every key is a string, and most are parsed from other strings.
CREATE VIEW visits AS
SELECT request_id, session_token,
       SUBSTRING(SPLIT_PART(url, '?', 1), 24) AS page_path,
       LOWER(SPLIT_PART(url, '?campaign=', 2)) AS campaign,
       REGEXP_EXTRACT(user_agent, '([A-Za-z]+)/[0-9.]+$', 1) AS browser
FROM requests
WHERE user_agent NOT LIKE '%Bot%';

CREATE VIEW out_sessions AS
SELECT session_token, COUNT(*) AS visit_count, COUNT(DISTINCT page_path) AS page_count,
       MIN(page_path) AS first_page_path, MAX(browser) AS browser
FROM visits
GROUP BY session_token;

CREATE VIEW out_author_campaigns AS
SELECT p.author, v.campaign, COUNT(*) AS visit_count, MAX(p.title) AS last_title
FROM visits v JOIN pages p ON v.page_path = p.page_path
GROUP BY p.author, v.campaign;

CREATE VIEW out_top_pages AS
SELECT browser, page_path, visit_count, page_rank
FROM (SELECT browser, page_path, visit_count,
             ROW_NUMBER() OVER (PARTITION BY browser ORDER BY visit_count DESC, page_path) AS page_rank
      FROM (SELECT browser, page_path, COUNT(*) AS visit_count FROM visits GROUP BY browser, page_path) c) r
WHERE page_rank <= 1000;
